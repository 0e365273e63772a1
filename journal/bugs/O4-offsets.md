# O4: an upload muxed with `omit_tfhd_offset` lost its sound

Found by a tester. The library counts every track's offsets from the `moof`. Without `default-base-is-moof`, a later track's count from the end of the one before, so box headers
were published as sound. Whole segments are now read rightly, and every frame must lie inside its `mdat`. Parts go to players as they come, so such parts are refused.

**Test.** `TestSoundIsFoundHoweverTheMuxerCountsItsOffsets`.
