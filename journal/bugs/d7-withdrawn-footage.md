# D7: a withdrawn camera's footage came back, and links did not sync their withdrawals

## How it showed

After a camera had been withdrawn, fans could scrub back to pictures from up to 2 s before the withdrawal. And a link's file of withdrawals stayed in the kernel's cache, where a power cut loses it.

## Cause

Told that its take was withdrawn, the encoder drew a new one and sent the open segment again from its first part. Links saved their file with the write that is meant for files that can be made again.

## Fix

The client refuses every seq that it had been given when it heard of the withdrawal, so the new take begins at the next key frame. The camera also drops the parts that
were queued, which may be 6 s if the origins were out of reach. Links sync the file and its folder.

## Cost

A withdrawn camera returns up to one segment later than it did. One with a `delay_ms` returns later by that too, since nothing that it may show arrives sooner.

## Tests

`TestAWithdrawnCameraGoesOnWithItsNextSegment`, `TestPartsThatWaitedWhileTheFeedWasWithdrawnAreDropped`, `TestALinkSyncsTheWithdrawalsThatItSaves`, and on real
processes `TestAWithdrawnCamerasFootageDoesNotComeBack`.

## Attacked

An independent review broke it with a camera that has a `delay_ms`. With 5 s, the new take opened with 5 s of pictures from before the withdrawal. The camera now goes by when each
segment began to be filmed, on a clock that cannot be set. `TestPicturesThatWereOnTheirWayWhenTheFeedWasWithdrawnAreDropped` shows it. Another encoder must do the same for itself.

A second review found that the camera might never hear of the withdrawal. If one origin refused a seq's last part and the other took it, the client began a new take without a word, and the camera
sent what `delay_ms` had held back. The client now fails the next call if none has failed yet. `TestAnEncoderHearsOfAWithdrawalThoughTheOtherOriginTookThePart` shows it.
