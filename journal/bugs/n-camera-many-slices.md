# An origin refused pictures of over 50 slices

An independent test of the origins found it.

**Cause.** The library's reader has that limit.

**Mend.** The units are parted here, up to 65,536.

`TestAPictureMayHaveManySlices`
