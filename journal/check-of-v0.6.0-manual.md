# A first reading of the v0.6.0 manual

A model that had not seen Kestrel read only the README and `docs/` at 61b57aaf, and followed them on loopback. It had four cores of a busy machine, and a ladder of 400, 800 and 1,400 kbit/s. It read the source only afterwards.

## What stopped it

| Page | What happened | The mend |
|---|---|---|
| Encoders | The pass-through recipe never came on the air with a source of 25 fps. ffmpeg 5.1's `-r 50` adds no frames to MPEG-TS, so `-g 100` gave a key frame every 4 s, at half the bitrate. The encoder's log named both faults. | The recipe uses `fps=50`, and ffprobe shows a key frame every 2 s. |
| Operating | The backup left out `actions.jsonl`, so `kestrel actions` was empty after a restore. | The upgrade check found this too, and 4ea3ceee mends it. This trial did not repeat the restore. |
| Clients | The library's example threw, since `window()` is undefined before the first picture. `tracks(feed)` threw when given a name, which is what `feed` means a line earlier. | The example says to wait, and passes the feed itself. |
| Wi-Fi | After the import, `init` and `plan` refused the file for lack of `wifi.subnets`, which a later section brings in. | The import names that key. |
| Rooms | The example named an edge and two links that the venue file lacks. | It fits that file. |
| Match day | `--keep sponsor-1` failed, since no such replay exists. | The checklist leaves it out. |

## What it had to guess, or saw differently

- No page gave the command that lifts a blackout of all cameras, or said that lifting the last camera ends `--all`.
- RTMP needs `-f flv` in ffmpeg, and a standby on the same machine needs another port.
- Controllers that are installed again from `venue.tar` say that they may have lost drains, before any backup is unpacked.
- The planner's example said 8 cores for 7.90 Gbit/s. With the venue file's three edges it says 12 for 11.85. The table was the same.
- `kestrel actions` shows a user, a machine and the whole command line for commands that go to the origins. The example showed only the other kind of row.

All but the last are now in the manual, and that example is gone. The product's messages said what was wrong each time, so none was changed.

## What worked as written

The build, the venue on one machine, SRT, RTMP (on the air after more than 6 s), the fan page in Chromium, the gateway and stock HLS in ffmpeg, cuts, downloads, drafts, a watched folder, blackouts, logins, revocations and the report all worked. So did replacing a server, restoring replays, reports, drains and revocations after the loss of every disk, and the rooms' warning.

With two live encodes of the mended recipe, the four cores ran at half speed. So its output was encoded to a file first, and sent from there. It came on the air, and the standby took over from a killed encoder. The cut that followed began after the takeover, so it does not show that a cut across a failure is whole.

The playbook, the console's buttons, the walk test, a restricted camera, the npm package and the Java and Go examples were not tried.

## The length

Without the known issues and the performance page, the manual went from 18,859 words to 18,070, and missed its aim of 16,000. Sample output and sentences that another page has were cut. Most of the rest is limits, steps and the two references, each given once.
