# S2: an empty password file signed anyone in

## How it showed

With `password` empty, a sign-in with no password got a cookie. With `camera-key` empty, SRT took any camera. After a new key and a reload, the port still took the old one.

## Cause

Secrets were read as they stood. And ffmpeg is given SRT's passphrase when it starts to wait, which may be hours before a camera calls.

## Fix

A password, a cameras' key or a seal key of under 26 characters is refused, by `init` and by nodes, and so is a list of keys that ends inside a block. `init --new-password` and its like mend such a file.
An ffmpeg that has no camera yet is restarted within 250 ms of a new key. An RTMP or RTSP camera that has signed in and waits for its turn is checked again.

## Cost

A venue that had put in a shorter password of its own must replace it.

## Tests

`TestAnEmptyKeyFileLetsNobodyIn`, `TestNoKeyFileThatIsCutShortLoads`, `TestTheOldCameraKeyOpensNothingAfterAReload`.

## Attacked

An independent review read the fix, saw its tests fail without it, and ran folders that the version before had made. It held.
