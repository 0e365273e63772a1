# T14-4: clips with zeros for pictures were published, and an AVI from a pipe was refused

Found by a tester. Only a clip's end was checked, and only if the decoder had complained, which that of MPEG-2 does not.
Now every second with no picture is held against what the file stores for it. It is a loss if those pictures are zeros, or the decoder has complained, or Matroska's demuxer has had to skip.
Stored pictures alone are no proof, since some codecs store "no change" and give nothing for it.

An AVI that was written to a pipe has a made-up count of pictures. It is now taken to state no length.

`TestBugAClipWithZerosForPicturesIsRefused`, `TestBugAnAVIFromAPipeIsWhole`.

## T17-1

The next tester found two more that passed: a clip whose first half is zeros, and a fragmented MP4 with zeros in its middle. The time before the first picture is now checked too, but only for zeros, since a clip that was
cut between key frames also begins with complaints. The fragments' boxes are walked. `TestBugAClipThatBeginsWithZerosIsRefused`, `TestBugAFragmentedClipWithZerosInItsMiddleIsRefused`

An MXF with zeros in its middle still passes, and the manual does not promise otherwise.

## N-publish-2

**Open.** Found by the last check of v0.5.0. Both mends of T17-1 know only zeros. With 0xFF or random bytes in their place, `kestrel publish` confirmed each of these clips of 12 s, in two runs of two:

| Clip | Pictures left of 300 | Confirmed as |
|---|---|---|
| H.264 MP4, and ProRes MOV, with the first half lost | 125 and 148 | 12 s |
| Fragmented MP4, with the middle half lost | 76 that can be reached | 3.2 s |
| Fragmented MP4, with zeros for its second half | 151 | 6.2 s |

`checkStills` passes over the decoder's complaints before the first picture, and `checkFragments` looks only for zeros with something after them.
No mend has been tried. A stored key frame that gave no picture would tell damage from a cut between key frames, and a box whose type is no text would show a lost fragment.
`TestBugAClipWhoseStartIsErasedIsRefused`, `TestBugAFragmentedClipWhoseMiddleIsErasedIsRefused`
