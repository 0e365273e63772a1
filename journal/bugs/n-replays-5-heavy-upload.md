# N-replays-5: one heavy upload expired every other replay

Found by an independent test of the origins. A clip a fifth over its nominal size was let in, and four confirmed replays of four went. An upload without `when_whole` was not checked at all.

**Cause.** Room was counted in nominal sizes, once, in two places. Expiry counts real bytes.

**Mend.** `catalog/room.go` holds every upload to its room at each seq, and `kestrel publish` asks the origins. An upload can now be refused midway.

`TestAnUploadIsHeldToItsRoomInRealBytes`, `TestLightReplaysLeaveTheirRoomFree`
