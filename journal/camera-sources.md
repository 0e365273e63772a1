# Following a camera's source

## The problem

One ffmpeg read the source and encoded the ladder, with `fps=30` between. The review of v0.4.0 showed what that decides in silence
([W2, W7, W8](bugs/W2-stamps-sound-and-colours.md)): it fills a jump of the stamps with copies, counts sound by frames, and picks tracks and colours once.

## The design

ffmpeg speaks the protocols, decodes and encodes, in a process for each. The decisions lie between them, in Go: `tracks` follows MPEG-TS and FLV,
`core/timeline` holds stamps against the clock, and `decode` converts colours by a table that ffmpeg fills once. The timeline is pure, so 200 random sources test it in seconds.
It costs a copy of each raw picture through two pipes. That cost was not measured by itself.
Tone mapping each picture in ffmpeg fell 8 s behind in 22 s of 1080p. The table takes 6 ms a picture.

## A gap is a hole

The first version kept the feed on the clock by repeating the last picture through a gap. A tester then had a frozen frame confirmed as the play, while another camera had it.

| Option | |
|---|---|
| Treat a gap as a drop, and start the decoder again | It loses pictures up to the source's next key frame, and the new date is provisional for 8 s. A camera with a gap every few seconds would never be dated. Not built. |
| Encode the repeats, and send none | Dates never change. But the segment in which pictures return opens with up to 2 s of frozen frame, and a gap of 15 s is encoded in a burst. Not built. |
| Fill only to the segment's end, send none of that, and step the date by the stamps | Built. Pictures return on a key frame, under a date that is final at once. |

After a gap of 3 s with a jump in it, by RTMP, dates were 0.16 s late both before and after. They had been early by the whole gap for 10 s.

## Wrong guesses

- **That a pause shows between the two pictures on either side of the gap.** The decoder holds its last pictures back until more come, so the pause lay between two old ones, and the gap was taken for a jump of no length. The test's source now holds back up to five.
- **That a source by HTTP is a recording.** Paced from its first picture, a live one never caught up with ffmpeg's start, and was dated 5.3 s late. Paced from when it is opened, it is 0.32 s late.
- **That ffmpeg reports each picture's own colour tags.** Its decoders keep the last tags when new parameters have none. The track now starts again where the tags change.
- **That half a second is enough to wait for sound.** A file that is read as fast as can be outruns the start of the sound's decoder, and a published clip of MPEG-TS had no sound. Nothing is lost by waiting there, so it waits 5.5 s.

## When only the pictures jump

An RTSP camera's clock step reaches each track with its own sender report, and sound was 0.5 s early for the 5 s between them. Sound cannot simply keep its old offset: a sender that drops
pictures to catch up looks the same to the clock, and its sound would be late for ever. What tells them apart is whether sound still arrives as far ahead of its pictures as before.
A step of under 0.2 s is within the noise of that.

A step ahead that reached the sound first passed for lost sound. We wrote that this lasted until the second report, but a test with a real RTSP stream showed 0.6 s still wrong at its end.
The cause is before the timeline: ffmpeg applies each report as it comes. Package `rtsp` now holds back a report that shows a step until every track has made a later one.
Dropping all reports but the first would be simpler, but the tracks' clocks drift apart. A pulled camera is therefore reached through a port on loopback, which no real camera has yet been tried with.

## When only the sound jumps

A tester stepped only the sound's stamps by 0.2 to 0.5 s, and it stayed out by that much. Lost sound leaves a pause in its arrival, and a step of the stamps does not.
So a step of over 0.1 s is now held against the promptest sound of the last 10 s, as the pictures' are.

A lagging track that drops frames [looks the same, and is believed](bugs/T19-1-a-track-that-catches-up.md).

## What a source cannot show

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

In MPEG-TS and FLV, tracks may appear or change at any time. Other sources, RTSP among them, keep the tracks that they began with, and their last colour tags.
A step of under 0.1 s in only the sound's stamps passes for lost or repeated sound, and so moves the sound. A gap that [its stamps hide](bugs/T8-5-gap-longer-than-its-stamps.md) is told from a delay by the pictures that follow it.

If two `kestrel camera` run for one feed, fans see the one that the origins first heard of later, until it has been silent
for 6 s. Each encoder keeps a stamp of its place in that order, so the order outlasts a restart of both origins. Just after
such a restart the earlier encoder may have the feed until the later one's next segment. An encoder that starts while
both origins are down is placed by their wall clocks, so it counts as the earlier if those were set back meanwhile.
