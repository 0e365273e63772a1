# T19-4, T19-6, T19-7: sound crossed the seams of a looped or joined file

A tester found three faults:

- **T19-4.** A looped file with 6 s of pictures and 7 s of sound played that last second over the start of the next round, whose own sound was lost.
- **T19-6.** With 2 s of sound, the feed stood still for up to 5.8 s, and the camera went off the air in every round.
- **T19-7.** An MPEG-TS file that was joined from a mute slate and a clip was published with the clip's sound over the slate.

## Cause

The timeline had to guess each seam from the stamps, as it does a camera's jump. But a recording has no clock to hold them against: its sound is decoded seconds ahead, and every piece has the same stamps.
So sound was matched to the wrong piece, or stayed undecided while the pictures waited for it.

## The mend

Whatever reads the file knows where a piece ends, and now says so, in the sound and in the pictures. The last picture is held until the sound ends, as `publish` does at a clip's end, and the timeline starts afresh.
Sound that outlasts the pictures by under 0.1 s is an encoder's padding, and is cut. A looped file may also queue an hour of sound where it had a minute, so that a still with a song keeps the song's start.

In MPEG-TS a join is a key frame whose stamp jumps, where the tracks change too, or where the stamp goes back and a count of packets breaks. A jump alone is not enough, since the sound of one mux may reach it a second later.
Other joins are still guessed from the stamps.

| The tester's files | Before | After |
|---|---|---|
| Looped, with 1 or 4 s more sound | So long of the wrong sound in each round | In step |
| Looped, with 4 s less: the feed's longest silence | 5.8 s (MP4), 5.1 s (MPEG-TS) | 0.7 s, as with equal lengths, and 1.1 s |
| A mute slate of 1, 3 or 10 s | Up to 3 s early, or cut | As with a silent track |

It has a cost, which was not measured. If a looped file's mux sends sound seconds behind its picture, each round now begins by waiting that long, as only the first did.

## A wrong guess

That a piece could begin where the stamps of the last one end. Those are rounded, and the first frame then had the last piece's sound. It begins on a frame.

## Tests

`TestEachRoundOfALoopHasItsOwnSoundWithNoWait`, `TestALoopKeepsMinutesOfSoundBesideOnePicture`, `TestALoopedOrJoinedFilePlaysAllItsSoundBeforeItGoesOn`, and the mute pieces in `TestAFileKeepsItsPaceAndItsSound`.

## What the joins broke

A tester found that sound which was muxed before a piece's first picture went to the piece before, and was lost (T22-3).
Sound that comes after a broken count or a change of tracks is now held back until the next picture tells whose it is. `TestSoundThatLeadsAfterAMutePieceStaysInStep`
