# H10: ffmpeg exited when an encoder restarted, and a playlist's numbers could go back

## How it showed

For the first 2 s of a new take a reload of the playlist was answered with 503, and just after a camera's withdrawal with 404. ffmpeg takes either for the end.
In one night of withdrawals a player also saw the numbers go back. Two more runs of that night on the same seed showed only the refusals.

## Cause

Each playlist was made afresh from the link's listing, which does not only move on. It has no whole segment at the start of a take. And a playlist starts after the listing's last hole, so
when a link hears of seqs out of order, its first number jumps ahead and then goes back as the hole is filled. A test shows that. It is the only way back that we found, though the night's own case was not caught.

## Fix

Under a camera's short name the link remembers the last playlist that it gave. It gives no later one that starts or ends before that. While it has nothing newer, that one stands, also for 10 s after the
link has ceased to know the camera. A player that comes when there is none is held, for up to 6 s, until there is a segment.

## Cost

A segment that fills a hole late is not offered to stock players. For 10 s a withdrawn camera's playlist names segments that are answered with 404.

## Tests

`TestAPlaylistNeverFailsOrGoesBackUnderAPlayer` and `TestANewPlayerWaitsForATakesFirstSegment` in virtual time. On real nodes, `TestAPlaylistCarriesOnWhileANewTakesFirstSegmentIsFilmed`,
`TestAPlaylistCarriesOnWhenTheEncoderRestarts` and `TestFfmpegPlaysOnWhenTheEncoderRestarts`.

## Attacked

An independent review read the timeline for a playlist that stands for ever or goes back, and found neither. The tests fail with the standing playlist taken out,
and with a new player's wait taken out.
