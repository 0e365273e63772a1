# T9-9: an edge that missed an origin denied that origin's replay

Found by a tester. An edge was sure of what exists once it had heard each origin once. It now is only while it hears them all. Until then it answers 503 for a name that it does not know,
or redirects a stock player to the link's sender. One that hears no origin at all marks its list as stale, and leaves playlists to the sender.

That left it unable to list or play the replay, or a camera that first came on meanwhile.

## Fix

There are two cases, and an edge can tell them apart by trying.

- **Another edge reaches both.** It carries the connection to the origin, with TLS from end to end (`net/relay/tunnel.go`). So nothing else changes, and no edge's word is believed. The direct way is still tried, and takes over once it works.
  Passing on descriptions was rejected, since those are not all signed. So was moving the links, which would put the whole hall on one server.
- **No server does.** Only fans reach both sides. The edge tells a phone that it is cut off from a name of which it has never heard (`link/beyond.go`), and the phone looks as it does for [a camera that has stopped](T25-3-video-beyond-a-partition.md).
  It needs [a pass](T31-1-passes.md). Lists say that they are partial, and clients then join them.

A joined list would show what one side has withdrawn. So a partial list has the origins' signed withdrawals. That also ends the last case of [T12-6](T12-6-withdrawn-replay-returns.md), in which a dead edge's list outlasted a restarted one's.

## Cost

- While an origin is dead, each edge costs another two handshakes a second. Each page follows every edge and not two, and its first list is up to 7 kB longer.

## What cannot be done

A stock player stays where it is. Its edge cannot tell a partition from a dead server and a camera that is restarting. A redirect to a dead server ends ffmpeg for good, where waiting plays on.
Redirecting only for unknown names, with a pass for two minutes, was built and taken out. An independent test (T47-1) had 14 players ask once for a camera that was not yet on, beside a dead server. The idle link then refused fans for 152 s. With no pass, the two sides would overfill the link.
So it is a stated limit, and `TestAStockPlayerIsToldToWaitForAReplayThatIsOnlyBeyondAPartition` checks the 503.

## Tests

`TestALinkThatMissesAnOriginPlaysThatOnesReplay`, `TestAPartitionHidesNoReplay`, `TestAPartitionHidesNoFeedAndBringsBackNoWithdrawnOne`, and three in `core/phone/partition_test.go`.
