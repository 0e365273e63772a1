# Upgrading, installing and the optional targets, for v0.6.0

None of these had run on this round's code. They ran on four cores of a shared host, whose load was 100 to 290 on 32 cores. That does not matter for bytes and builds. It does for the players.

| Check | At first | In the end |
|---|---|---|
| A venue of v0.5.3 is upgraded | Kept everything | Passes |
| It is backed up, wiped and restored | **Lost the log of actions** | Passes |
| The Debian package, and `go install` from a local git URL | Both play a camera with sound | |
| `make test-install` | 4 of its 14 tests ran, and passed | A new one, from v0.5.3, passes. **Ten did not run** |
| `make mobile` | **Did not build**, for three reasons | Passes |
| `make netem` | **6 tests failed**, for two reasons | Passes |
| `make hwsim` | **Fails**, and so does v0.5.3's | Not mended |
| `make players` | **Shaka never showed a frame.** Five others fell short | Shaka plays. The five are **not explained** |

## The upgrade and the restore

`make test-install` upgraded only from v0.4.0, and looked at one replay and one drain. It keeps that test, since the steps from links to edges still hold, and has one from v0.5.3 too.

`lab/upgrade` is new, and needs no root. It builds `a861d372` from the history, and starts from that release's own sample venue file. There are two cameras with a tone each, of which one pushes by RTMP.
Real viewers watch two events. There are cuts with angles, a published clip, an upload by the origins' API, a new title, a withdrawal, drains, revocations and their undos.
The venue is then upgraded, restored from a new backup, and restored again from the backup that was made before the upgrade. The backup's commands are read out of the manual.

After each step, every field of the earlier answers must be there with the same value. Each replay is played by a program that uses `viewer`, by stock HLS and through the gateway, and must decode to the same samples. In the first two it must have the same frames too.
The program is one source, written from the manual of v0.5.3 and built with each release.

We chose to build the old release over a committed copy of its disks. A copy's certificates expire, and it cannot show what the old commands and clients do. The cost is about a minute of compiling, and a skip where the history is missing.

- **The restore lost `actions.jsonl`**, because the backup's `find` was older than that file. So it would have lost `walk.jsonl`. The command now takes both. With a single origin, the restored file replaces the lines that were written since the loss.
- Blackouts, drafts, logins and ended logins came back with no change.
- No command, flag or metric of v0.5.3 is gone. The changelog lacked steps for two states in the status, for a repeated `new-event`, and for old cuts of a restricted camera.
- Not checked: the rollback by a restore, an outside etcd, and the camera steps other than the keys.

## Shaka

It fetched every part for two minutes, and its page stayed blank. A line of script showed why. It stood at 6.6 s, while its buffer had scraps of 0.2 s at 15,100,175 s, 2.93 s apart.
Those are the media times, times 1 − 48,000 ÷ 90,000. Shaka reads an answer's first `tfdt` at the picture's time scale. Since the sound became a track of its own, each part had begun with the sound's chunk.
hls.js and ffmpeg look at the track's number, so no test in CI saw it.

| Option | |
|---|---|
| Give the sound a time scale of 90,000 | Not built. It would not hold for another maker's tracks |
| Put the picture first everywhere | Not built. It changes what the page gives three browsers' decoders, two of which we could not judge here |
| **An edge writes a stock player's sound after the part's last slice** | Shaka starts in 4.4 s, with no break in 30 s, and leaves a drained link. A part's last byte leaves no later |

So a stock player's bytes are in another order than the digests that origins record. The test of hls.js swaps each pair of chunks before it compares them, which also pins the order.

## The other players

They ran two or three at a time, beside the hall, before that change. The target asks for six idle cores. A break is a still or a jump of over 0.3 s.

| Player | Start, s | Breaks in 2 minutes | Longest still, s |
|---|---|---|---|
| hls.js | 4.5 | 0 | 0.22 |
| VLC | 1.1 | 7, all at changes of rung, as expected | 1.12 |
| ffmpeg | 1.1 | **1** | 0.30 |
| mpv | 2.2 | **3** | 0.34 |
| GStreamer | 5.5 | **1** | 0.94 |
| Firefox | 16.8 | **11** | 1.64 |
| WebKitGTK | 17.1 | **34** | 0.68 |

The cores were full, and in the first group the encoders held back their top rungs for lack of time. That may explain the breaks, but v0.5.3 was not run in turn, so it is not shown.
The tests of VLC and WebKitGTK alone did not run. [The last runs](#the-last-runs) repeat it.

## 32-bit code, and Linux 6.1

- `lab/fans` had come to import a FUSE library that has no 32-bit build, and a constant in the origin overflowed. `make lint` now vets that package as 32-bit code.
- The 32-bit app was then played against 32-bit nodes, which an edge's huge pages rule out. No venue runs those, so it now plays against 64-bit ones.
- The guest of `make netem` lacked the modules for mirred and VXLAN.
- **No drill with shared links could start on Debian 12's kernel.** It refuses a new macvlan whose name is taken in the caller's namespace, even if the device is made in another. The macvlan now has a name of its own.

## What did not finish

On four cores one run of the playbook took 1 to 4 minutes, so we stopped `make test-install` after half an hour, to make room for the players. The three tests in `disks_test.go` and `TestInstallAndChange` had passed.
Those of a rolling upgrade under fans, new roots, unreachable hosts, moves, three servers with edges, the locator and v0.4.0 are among the ten that did not run. The playbook's tests all ran before the round's last mends.

In `make hwsim` the radios came up, but the three controllers never formed a majority on qemu's emulated processors. v0.5.3, run next, also lost its majority in both cases, and its log says that it was short of processor time.
So this is no sign of a new fault, and no check of the roams either.

## The changelog

A union merge once brought most of the old text back, so that driver no longer merges it. It had 13,600 words, most of them single fixes that this journal has too. It now has about 3,200, with every upgrade step that still holds. `2bdf6a76` has the long one.

## The last runs

These ran on `90c6768d` or just before it, on a machine with slower cores than the benchmarks', which other checks shared.

| Target | Result |
|---|---|
| `make promises` | **66 of 70 runs pass.** Promises 1 to 4 held in all. See below. |
| `make players` | **Fails.** Seven of eight players pass, so most of the shortfalls above were the load. The page froze in WebKitGTK, which is [N-players-9](bugs/n-players-9-webkit-stops-after-its-first-picture.md). |
| `make page` | **Failed**, since [a replay's angle lost its instant](seeking.md#a-replays-angle-lost-its-instant). That is mended, but the target was not run again. |
| `make restart` | **Fails.** On six shared cores the machine did not keep up. On 24 idle ones every promise held, but the longest stall was 3 ms, and its bar is none. |
| `make supply` | **Fails** on six shared cores, which were full throughout. That says little, and it was not repeated. |
| `make hostile`, and the squeeze | [The first passes, and the second holds 10 of 18](figures-of-v0.6.0.md#short-of-processor-time). |
| The bugs' scripts, on `2bdf6a76` | 98 of 99 pass. The other needs a rollback, which this release has dropped. |
| `faults`, `simulate`, `seeds`, `random`, `sweep`, `fuzz`, `bugs`, `delay`, `desk`, `rush`, `throughput` | **Not run.** |

`make promises` had failed in every drill at first, by two mistakes of the witness. It took a plain tap's hidden parts for a bad seek, and dated statuses by a tap's number, which is not the wire's. These four still fail, and none was changed:

- `long-faults` broke promise 5, for one segment. That was not traced.
- `TestNightCanStop` wants leave to stop an origin that no controller hears. v0.5.3 began to refuse that on purpose.
- `TestNightNewerPeers` allows a silence of 0.6 s, and saw 1.1. The protocol now allows what the last status says, and the test does not read that.
- `TestNightForgedReports` saw three victims' paths marked down at one moment, though they kept their rungs. That was not traced.

**The test of the upgrade failed once in CI:** a restore moved 0.001 minutes between two periods of a report. Reading a report merges the controllers' tallies, and the backup probably came before that was saved. That was not reproduced.
We first allowed a last digit to move. An independent check showed that this was both looser and too tight, since tallies dated 5 ms apart can move a period's figures by far more, with the sums unchanged. The test now waits until the answers stand still, and stays exact.
