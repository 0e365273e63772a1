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
