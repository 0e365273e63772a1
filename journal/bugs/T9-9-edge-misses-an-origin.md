# T9-9: an edge that missed an origin denied that origin's replay

Found by a tester. An edge was sure of what exists once it had heard each origin once. It now is only while it hears them all. Until then it answers 503 for a name that it does not know,
or redirects a stock player to the link's sender. One that hears no origin at all marks its list as stale, and leaves playlists to the sender.

**Open.** It still cannot play that replay. Edges pass each other parts, but take descriptions and announcements only from origins, since those are not all signed.
Moving its links to an edge that hears both origins would, with three servers, put the whole hall on one. Neither was built.
