# Edges disagreed on a phone's radio

Found by a developer's review, before any release. An edge that heard of a phone on radio A twice, and missed its visit to B, did not pass on the later date.
Another that had heard of B kept it there. Also, two facts with one date were settled by the order of arrival.

A later date is now a change, and ties go by the radio's or the station's name. `TestTablesThatHeardDifferentNewsComeToAgree` failed before.
