# W13: short segments were listed as 2 s, and an upload that ended with one was refused

Found by the review of v0.4.0.

**Uploads.** A replay's last segment may now end at any frame, and its description then gains its end. Uploads by ffmpeg of 0.5, 4, 7.97, 8.03, 9 and 9.13 s were taken,
listed at those lengths to a millisecond, and played with every frame.

Each link used to time an unfinished upload by itself, from when it first heard of it, so a link that started later listed it again for 30 s. The origin now calls it
broken, which every link hears. Listing no upload until it is whole would be simpler, but fans could then not watch one while it arrives.

The disk does not say that an upload was refused, so one was listed again for up to 30 s after both origins restarted. Now nothing that is read from the disk counts as recent.
The cost is that an upload which runs across a restart may leave the list until it is whole.

**Playlists.** `EXTINF` is now the segment's duration. The time stamps still jump to the next multiple of 2 s. A replay's playlist marks that as a discontinuity: hls.js
then played all 564 frames of one with a drop in it, with no error. A camera's playlist does not. Its count of discontinuities would depend on when a link started, and players
move between links. Its `GAP` parts [had to go](T5-12-hlsjs-after-a-drop.md).

The fear was that hls.js would do worse with true durations and no discontinuity. In one run of each, over 30 s with two drops of the camera, it did not:

| `EXTINF` | Frames decoded | Stalls reported | Failed appends |
|---|---|---|---|
| Always 2 s | 677 | 3 | 6 |
| True | 775 | 4 | 0 |

The gateway lists a segment from its first part on, and [fills it to the listed duration](T10-7-gateway-changes-a-duration.md).
