# T61-3: `kestrel publish` refused two whole files

A tester found it. A Y4M had "no picture", and an FLV whose picture seldom changes was "damaged".

**Causes.** The Y4M's grey was the byte 0x47, so it passed for MPEG-TS. The FLV's length was counted from stamp 0, and reordering put its start 1.2 s later.

**Mends.** MPEG-TS must also have a payload or an adaptation field. That was not enough for the tester's picture, which has red beside the grey, so a file with another format's signature is none either. An FLV whose tracks end at its stated length is whole.

`TestWholeClipsThatLookLikeOthersArePublished`
