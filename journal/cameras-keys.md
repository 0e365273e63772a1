# Cameras' keys and passwords

Three leaks had one cause: a secret, or the check of one, went by where it happened to be written, and not by who needs it.

| Leak | How we knew | Now |
|---|---|---|
| Every node's copy of the venue file had each `source`, with its password | `grep` in an edge's folder | `venue.For` gives each role only the URLs that it dials. |
| Only the host `0.0.0.0` made a listener ask for the key. ffmpeg served every other spelling, and took anyone. | A sender with no passphrase went on the air at `srt://:9000?mode=listener`. | `venue.EntryOf` judges a source, for `init` and for the encoder alike. Any SRT mode but `caller` waits. |
| All cameras had one key, which RTMP and RTSP send in the clear | The threat model | A feed's key is an HMAC of its name, under the old key as a master. Nothing new is stored. |

## Why the master key still opens every feed

Cameras that push with it today must go on playing. Refusing it would also gain nothing, since whoever has it can derive the rest. The mend is that no camera needs it.
A venue that replaces it once, and hands out the derived keys, has it on no wire. The encoder warns when it arrives in the clear.

## SRT moved from ffmpeg to gosrt

A port must therefore take two passphrases, and libsrt's listener in ffmpeg takes one.

| Option | |
|---|---|
| Restart the listener with the other key after a refusal | A sender that does not retry fails, and a stranger can keep flipping it. Not built. |
| Keep SRT on the master key, since it never sends it | Whoever is given an SRT camera's key could derive the others. Not built. |
| gosrt, which shows the handshake before it is answered | Chosen. It also saves a process for each camera, the reading of libsrt's log, and the gap in which nothing listened after a drop. |

Its cost: gosrt 0.19 turns away a caller that has `tlpktdrop`, `nakreport` or `tsbpd` off, which libsrt took. At first those were refused, since a relay in front that sets the flags needs state for each stranger. But cameras that had played then stopped.
So there is such a front now. It has one socket for all callers, a bounded table of handshakes, and the address of the camera on air outside that table. The cookie no longer proves an address, but the key is checked as before.
`transtype=file` and SRT before 1.3 are still refused. A URL with its own `passphrase=` goes to ffmpeg, and the log names that way out. No hardware encoder was tried.

At first a caller waited 0.5 s for a busy port, and was then refused. Its repeated handshakes stayed in the queue, so after a camera had died, the port often went to a call that had already given up, for 5 s, and then to the next such. One that called every second was back after 10 s, or not within 14 s, against 6 s with libsrt.
Now nothing waits, and a busy port does not answer. libsrt repeats its handshake four times a second. gosrt as a caller does not, and has to call again.

## Not done

All encoders share one folder and one certificate, so each has every source. Any of them may write any feed already.

## RTMP

gortmplib answers only `connect`, `createStream`, `publish` and `play`, so a sender that awaited `onFCPublish` was turned away. Every other call now gets a `_result`, and not the `_error` of an unknown method, since senders that were ignored before might stop at an error.
gortmplib 1.0.7 has the same gap. Its chunk reader has not changed either, and still refuses chunk streams over 63, so `push/chunks.go` stays.
