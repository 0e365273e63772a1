# T27-1: one clip deleted every replay

Found by a tester. Only `kestrel publish` checked for room, by its own venue file and the first origin's list. An origin with a new disk listed nothing, and a file that the origins had yet to reload gave too high a bound. Either way the clip got in, and all five replays expired.

The origins, which do the deleting, now check the declaration by the bounds that they delete by. While a peer is away they count nothing as free, since an old disk looks like a good one. Two clips at once now also count against each other.
The command's check stays, to refuse before it encodes. Uploads without `when_whole` are not held to this, as before.

`TestOriginsRefuseAClipThatWouldPushOutMostReplays`

## T27-4

An origin with a new disk numbered an event 1. The origins raised that when they met, but the report kept it. A count now takes its event's highest number. `TestAReportFollowsItsEventsNumber`
