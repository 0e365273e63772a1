# Wide pictures, and those that only the container marks, stayed combed

An independent test of video in found it.

**Cause.** A rule for HEVC's fields was applied to every codec, and the container's field order was not read.

**Mend.** Both are settled at the first picture. MP4, Matroska, MXF and AVI cost one run of ffprobe, and HEVC a second start. A recording of H.264 by URL is not asked for its field order, to spare its server a second reader.

`TestInterlacedPicturesOfAnySizeAndCodecAreDeinterlaced`
