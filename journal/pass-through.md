# Pass-through

Transcoding a 1080p50 camera took 2.6 to 5.3 cores, and venues own encoders that already make a ladder. The aim was under 0.3 cores, with the encoder's own bytes.

## Which picture is which rung

| Option | |
|---|---|
| Measure each bitrate | An empty pitch before the match measures a tenth of its rung, and the first goal would be refused as oversized. Moving it then begins a new take at the worst moment. Not built. |
| Read the SPS | Only encoders with HRD parameters state a rate. |
| **The venue file lists the rungs, and sizes give the order** | Nothing is guessed, and "far from the ladder's" has a meaning. Measured rates decide only when the counts differ. |

A single rendition at 7 Mbit/s cannot be rung 0, which the plan books at 800 kbit/s and all of the system falls back to. So that rung alone is transcoded, with `-force_key_frames source`, and comes back in as one more stream.

## Times

A segment is exactly 2 s of media time, and all rungs' parts must begin within 2 ms. An encoder's stamps do neither at 29.97, with mixed frame rates, or with B-frames in only some rungs.
So each part's frames share its 200 ms evenly as decoding times, and composition offsets, negative if need be, put each back at its own time. Chromium played 50 a second with two B-frames for 15 s, in one buffered range and with none dropped.

At 29.97 a segment takes 2.002 s. The picture is squeezed by a thousandth, and the sound is resampled by as much. Dropping a frame of AAC every 21 s would have been less code, and a click.

## Sound and captions

The sound is always encoded again, for 0.016 cores. An encoder's 128 to 192 kbit/s would not fit the lowest rung, all of a take's sounds must share one config, and the rules on talkback need samples. It costs two ffmpegs and about 0.1 s, so passing AAC through is the next step for delay.

`core/timeline` repeats and drops pictures, which coded ones do not allow. Package `side` instead keeps each frame of sound under the source's stamp, and a part asks for those of its first picture. The transcoder uses that for its further sounds and its captions.

CEA-608 is decoded to WebVTT here, since MSE cannot show it from SEI. One library for that was looked for, and could not be had.

## What it costs

Six rungs of 1080p50 down to 360p50, 26 Mbit/s in all, pre-encoded and sent with `-c copy` in one MPEG-TS by encrypted SRT over loopback. The senders, two origins and three controllers shared the encoder's four cores. Each figure is of one run.

| Cameras | Cores for each, with its two ffmpegs |
|---|---|
| 3 | 0.17, and 0.16 in a second run |
| 16 | 0.105, since packets then come in batches |
| 1, a single rendition of 7 Mbit/s by RTSP | 0.53, of which 0.42 is the lowest rung |

With three, system calls are 25% of the process, the scheduler 15%, reading MPEG-TS 13% and making parts 12%. The front that stands before gosrt is 18% by itself, since each packet passes loopback twice.

### The lowest rung of a single rendition

Why it takes 0.42 cores: half is decoding 1080p50 at 7 Mbit/s, which any lower picture needs. The rest was scaling and x264 at 50 frames a second.
These are of 6 s of a pan over fine detail, three runs each, on a machine whose other cores were all busy, which raises every figure.

| | Cores | PSNR, dB |
|---|---|---|
| Decoding alone | 0.34 to 0.39 | |
| As it was | 0.70 to 0.72 | 36.2 |
| One thread for the filters and the decoder | 0.62 to 0.67 | 36.2 |
| And `superfast` | 0.53 to 0.58 | 36.1 |
| Or every second frame | 0.50 to 0.57 | |
| **Both** | 0.47 to 0.51 | 37.4, of the frames that are kept |
| No loop filter in the decoder, in one run of its own | 13% less | 32.7. Not taken. |

The runs with every second frame had half the bitrate, since `zerolatency` has x264 go by the stated rate and not by the stamps. It is now told the rate, and the PSNR is with that. The decoder has kept its threads for slices, which a larger picture needs.
On real processes by SRT, in turns: 0.68 and 0.62 cores before, and 0.53 and 0.50 after. Of those, 0.10 are SRT and cutting, and 0.02 the sound.
**The aim of 0.3 is missed, and on a processor it will stay so**: decoding and SRT alone come to about that. The ways out are a second picture from the encoder, or a hardware decoder, which could not be tried.

## Wrong guesses

- **That the library's decoding times would do for RTP.** They only have to rise, and are uneven with B-frames. Parts were cut wrongly and a segment lost its last frames. Each picture now gets the earliest stamp that is unused.
- **That sound may stray by a whole frame before it is corrected.** It stayed 26 ms early after its encoder restarted. Over half a frame is enough to keep it from wavering.
- **That HLS needed nothing of its own.** The decoder of its sound took the remuxed copy for a live source, so segments went out in bursts and their times were flagged.
- **That MPEG-TS carries any sound.** A MOV with PCM was passed through in silence, and the log said nothing. The ffmpeg that copies the pictures now decodes such sound itself.
- **That a key frame has its parameters.** RTMP sends them once. When the smallest stream was killed, the decoder that was to make the lowest rung got none, and the feed stayed off the air. Only a trial with real processes showed it.
- **That a picture which is silent while another flows has died.** After a gap in all of them, the first to return was taken for the whole ladder. Each must now flow for a segment before the rungs are arranged anew.
