# An origin that had missed an approval ended viewings

A record of clients under faults showed a viewing of a replay that ended after one seq, though nobody had withdrawn it. One origin had been cut off while the replay was approved.

An origin told edges that a replay which awaits approval had expired, as it does of one that is held or blacked out. That statement was signed anew for each connection, and the later word counts. So it outranked the other origin's.

An approval only grows, so the lack of one is no news. Edges are now told nothing of such a replay, and it is not attested as expired. A statement with no time would not have been enough, since an edge also drops a take that is described as expired.

`TestAnOriginThatHasMissedAnApprovalSaysNothingOfTheReplay` failed before. The cause was found by reading, and the recorded run was not repeated.
