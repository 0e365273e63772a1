# T14-4: clips with zeros for pictures were published, and an AVI from a pipe was refused

Found by a tester. Only a clip's end was checked, and only if the decoder had complained, which that of MPEG-2 does not.
Now every second with no picture is held against what the file stores for it. It is a loss if those pictures are zeros, or the decoder has complained, or Matroska's demuxer has had to skip.
Stored pictures alone are no proof, since some codecs store "no change" and give nothing for it.

An AVI that was written to a pipe has a made-up count of pictures. It is now taken to state no length.

`TestAClipWithZerosForPicturesIsRefused`, `TestAnAVIFromAPipeIsWhole`.

## T17-1

The next tester found two more that passed: a clip whose first half is zeros, and a fragmented MP4 with zeros in its middle. The time before the first picture is now checked too, but only for zeros, since a clip that was
cut between key frames also begins with complaints. The fragments' boxes are walked. `TestAClipThatBeginsWithZerosIsRefused`, `TestAFragmentedClipWithZerosInItsMiddleIsRefused`

## N-publish-2

Found by the last check of v0.5.0. Both mends of T17-1 knew only zeros. With 0xFF or random bytes in their place, `kestrel publish` confirmed each of these clips of 12 s, in two runs of two:

| Clip | Pictures left of 300 | Confirmed as |
|---|---|---|
| H.264 MP4, and ProRes MOV, with the first half lost | 125 and 148 | 12 s |
| Fragmented MP4, with the middle half lost | 76 that can be reached | 3.2 s |
| Fragmented MP4, with zeros for its second half | 151 | 6.2 s |

Each mend had asked what damage looks like. The rule now asks only whether **the file has bytes for a time of over 1 s that gave no picture**. ffprobe lists every packet and every decoded picture, before any encoding.
Such bytes are packets that did not decode, from the first key frame on, or a hole between packets where the stamps skip. The transcoder no longer tracks stills, and nothing looks for zeros.

Of 370 generated clips in 19 formats and codecs and many variants, with zeros, 0xFF or noise at the start, the middle or the end:

| | Whole ones refused, of 171 | Damaged MP4, MOV, MKV and WebM taken, of 119 | Other damaged ones taken, of 80 |
|---|---|---|---|
| Before | 0 | 36 | 40 |
| The rule, with ffprobe's errors | 0 | 0 | 23 |
| With two of its warnings, and MPEG-TS read past a long hole | 0 | 0 | 16 |

Those 16 are MPEG-TS, MPEG-PS, NUT and Ogg that lost their end. They state no length, so each is also a shorter clip with a trailer.

The code did not get shorter, and one special case stays. ffmpeg stops at any break in a fragmented MP4, so nothing shows as a hole, and its boxes are still walked.
One whose tail is lost from the very end of a fragment, or from within PCM sound just before it, passes for a clip with a trailer.

| Option | |
|---|---|
| Match the transcoder's own pictures to the packets | Saves a decoding, which took 1.6 of 13.7 s for 10 s of 1080p on three cores. But it knows them only by stamps, which AVI lacks, and the refusal would come after the encoding. Not built. |
| Refuse any long run of bytes that is in no packet | Trailers and a constant rate's padding are such runs. Not built. |

`TestAClipWhoseStartIsErasedIsRefused`, `TestAFragmentedClipWhoseMiddleIsErasedIsRefused`, `TestALossIsFoundWhateverIsInItsPlaceAndATrailerIsNone`, `TestALossOfWholeFragmentsIsFound`, `TestAClipThatWasMadeWithATimeOfNoPicturesIsWhole`

The next tester found short captures of MPEG-TS refused by that rule (T22-4). The bytes before the first packet were held against a rate that left out padding, and took a jump of the stamps for length.
`TestACaptureThatBeginsMidwayIsWholeThoughItIsPaddedOrItsStampsJump`
