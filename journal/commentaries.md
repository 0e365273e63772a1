# Commentaries and captions

[Takes had side tracks](tracks.md), but only the Go viewer could pick one. The aim was a change of commentary in under 0.5 s, within 45 ms of the picture, in every client.

## A change in the page

| Option | |
|---|---|
| The new sound from the next part that is fetched | No break, but it is heard only after the buffer: 2.5 s live, and more in a replay. |
| A second source buffer, refilled with the new sound | No break either. It needs wishes for sound alone, with their own deadlines and rescues, in both phones. Not built. |
| **A seek to the same instant** | It is what a change of angle does already. The picture stands meanwhile, and restarts at a low rung. |

`go test ./lab/demo -run '^$' -bench ChangeOfCommentary -benchtime 12x`, in Chromium on loopback, on four busy cores: from the tap until the picture moved took 141 to 220 ms.
A beep then came from 5 ms before its flash to 44 ms after it. That is as heard through Web Audio, and by the same measure it was 49 ms before any change. So the change adds nothing, and the measure is hardly finer than the aim.

The phone picks by number, and two cameras need not number their sounds alike. So the page keeps the label, and looks it up in each take's signed list. Only a fan who has chosen pays for that request, and may hear another commentary until it is answered.
The button needs no request, since each part's header names the side tracks. The menu is a script of its own, which left the first at 435 bytes more. The panel of links then became one too, which gave back 540.

Captions are a text track of the element. A screenshot showed cues of the last feed still drawn after a tap, though the track no longer had them. They go if the track is disabled while they are removed.

## Stock players

The first design kept the first sound inside the variants, with an `EXT-X-MEDIA` that has no URI. ffmpeg played the second commentary so, and hls.js did not, though it does with silent variants.
So a take with several sounds has those. Their names say so, or a player would lose its sound when an encoder returned with more tracks.

Renditions do not go through the link's schedule, which knows one download of one rung for each connection. A ticket's allowance bounds them, and the link's pace allows for their bytes. The first sound is still charged to a silent variant, so such a player is counted 128 kbit/s too high.

The gateway is one viewer, which gets one sound, and ffmpeg opens all renditions at once. So it asks an edge for the other tracks' parts by HTTP, and checks their signatures. It serves them as packed AAC, because MPEG-TS has counters that must run on from one request to the next.

## Sound alone

A rate of the viewer's own would have changed reports, seals and the solver. Slow motion already asks for a half or a quarter of a rung, so the phone reports that: 200 kbit/s for about 150.
Light parts alone do not show that a take is sound, since a picture's light scene ends without warning. A flag in the status added a byte to every one, and moved the scripted traces. So the edge lists rung 0 as missing instead, and the signed lengths bound what a liar gains.
