# N-publish-1: an interrupted upload keeps its name

Found by a tester. Origins settle a replay's short name as soon as all have saved its declaration, and phones are then told, under signature, that it is that take's for ever. An upload that is given up has therefore used its name.
The command now says so when it fails. An interruption while it encodes, which is most of its time, costs nothing.

| Option | Why it was not built |
|---|---|
| Go on with the same take | x264 with a rate buffer and several threads need not give the same bytes twice, and a take must never stand for other bytes. |
| Keep the encoded clip for the next run | Leaves gigabytes on the operator's disk. |
| Settle only a whole upload, and free the name of one that never was | The right mend. It changes the one thing that origins agree on, and how a damaged file is traced to its take. It needs the origins' simulation to be extended first. |

`TestAnInterruptedUploadLeavesItsNameFree`.

A second look found a smaller design, which was not built either. The uploader alone knows that it never sent the last seq, so it could withdraw the take as released, and origins would not count that as a rival.
But edges and phones apply the rule on names too, so it needs a new protocol. And an origin with an old disk would give the name to the stump until it heard of the release, which breaks the promise that a short name never stands for two replays.

## The mend

An upload with `when_whole` is a draft until some origin has all of it. Links hear nothing of a draft, it is never settled, and it is nobody's rival. So phones needed no change. It costs that such an upload does not play by name meanwhile.
A tester then found that a draft's withdrawal, passed on by a link, held a later cut of that name (T36-5). The hold now ends when the origins meet: `TestAnUploadThatWasGivenUpHoldsNoCutOnceTheOriginsMeet`.
