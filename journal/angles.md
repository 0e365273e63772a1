# Angles: dates, one replay for each camera, and a small picture

**Problem.** A fan changes angle and must stay on the same instant, within 0.1 s. An operator marks a play once, and every camera's
footage of it must be saved as safely as one replay was, and be on screens within 1 s. Cameras number their own seqs, and their key frames are not in step.

## What two angles share

| Option | |
|---|---|
| One grid: position *n* is the same instant on every camera | No dates to carry. But a drifting camera must drop or repeat frames, a returning one must wait for the grid, other encoders must learn it, and all cameras' key frames reach the links at once. |
| The origins date what arrives | Needs nothing of encoders. But two origins' clocks give two dates for one seq, and a cut must be the same on both. |
| A date in every part's signed header | Would also let a phone refuse old footage, if its clock could be trusted, which in a venue with no Internet it cannot. It changes what both origins must sign alike. |
| One offset for each take | A camera that drops for 7 s goes on at its next seq, so the window before the drop would be 7 s off. |
| **The encoder declares a short list of dates** | Chosen. It is part of a take's description, so origins merge, save and announce it with no new call. |

A part can be late but never early, so the encoder goes by the promptest of its last 50. Its first parts come in a burst, after ffmpeg
has probed the source, so a date that is under 10 s old may be moved earlier. Two cameras that filmed one clock, pushed by SRT and started 1.3 s apart, were
within 2 ms on the console's monitors in 10 readings of 12, and one frame apart in the other two. Dates are not signed, so a stolen link
can still show old footage as live.

## An angle is a replay

One take with several pictures would have changed the files, the copying, the headers and the phone. As replays of their own, angles
need three rules: they are declared together or not at all, they go with their lead, and they count as one with it. The files are as they were. A replay
that was saved by the programs from just before angles played whole after the upgrade, and so do the files of `v0.2.1` in the tests.

A replay starts at a key frame, up to 2 s before its mark. Starting at the mark would have the whole house fetch and throw away up to 2 s at the worst
moment of the night, or have the origin encode. It ends at its mark's part, since a segment may end short. That also lets a cut take a segment that is still being
filmed, which would otherwise have cost up to 2 s of the 1 s.

Six angles made a cold page's list of feeds 30.5 kB, where it had been under 4. It is now compressed once for all pages: 5.4 kB, and 0.4 kB for a goal.

## The small picture

| Option | |
|---|---|
| The page decodes the lowest rung's key frame | Signed already. But it is several times the bytes, and a decoder for each of 30 replays. |
| The encoder sends a JPEG with each segment | Every other encoder would have to as well. |
| The origin runs ffmpeg | Origins have none, and it took 127 ms just to start. |
| **The origin decodes one key frame in Go, with hi264** | 13 ms for 640 by 360, and at most 3,000 bytes. It travels in the description, so no link has to fetch it. |

**A wrong guess:** that `recover` would do for a damaged frame. A fuzzer made the decoder loop for ever within 13 s. It now runs in a second process
with a second of processor time, and a picture takes 24 ms.

Pictures have 2% of a link's wire to themselves. Under an address's own allowance, the pages behind one router would have spent on pictures what brings the news of the next replay.
In virtual time, 9,000 pages that ask one link at once never take more than that share. The full hall has 150 to a link, which by arithmetic takes 0.6 s. Neither was drilled.

## From the press to the screen

`make desk`: one Chromium presses Cut in the console, and another taps the replay the moment that it is listed. It is 16 s of six cameras at the standard ladder, about 350 MB on each origin,
with 24 other fans filling four links. All of it ran on six cores that other work shared, and that were 60 to 98% busy.

| ms after the press | Cuts | Listed, median | Small picture, median | First frame, median | First frame, worst | Longest between two frames in the next 2 s |
|---|---|---|---|---|---|---|
| **A new fan for each cut** | 7 | 166 | 265 | **363** | **432** | 117 |
| One fan taps them all, 4 to 5 s apart | 11 | 146 | 220 | 322 | 1,339 | 1,074 |
| The same, with no other fans | 11 | 143 | 218 | 366 | 679 | 719 |

With one origin just killed, and four cameras at a thin ladder, the first frame took 303 and 391 ms.

**The stalls of the last two rows were the benchmark's own.** Its search for the replay's frames ran on the page's thread, and took time by the square of all the frames that the fan had seen.
With that mended, one fan taps every replay again. In 11 cuts on three cores of an overloaded machine, the longest between two frames was 207 ms, and the first frame took 411 to 882 ms.
A later run had three cores to itself, on a machine whose load was 110. They were 96% busy, the origins dropped segments, and 7 cuts took 1,708 to 5,398 ms. Four cameras at a thin ladder took 741 and 921 ms there.

## The rules for dates

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

Each camera has its own seqs, and no two have their key frames in step. What the angles of a play share is the **instant** at which a picture
was filmed. The encoder reads that from its wall clock, as parts leave ffmpeg, and gives the origins a **date**: a seq, and the instant of its first
frame. It gives another only when the camera has dropped, or has drifted by half a frame. A take keeps its newest 16, and a replay inherits its camera's. In a window of over 30 s, older footage that those 16 would misdate by over 50 ms leaves early.
A cut that they would misdate is refused. If that is only so for another camera, the answer names it as lacking.

A source's first pictures come late, in a burst. So for the first 8 s after a camera has come or returned, its date is **provisional**: the encoder moves it earlier
as prompter pictures come. No other date of a camera ever moves. A cut waits until the dates of its footage are final. So does a fan who changes to or from those pictures, on the old camera, and the replay desk
says "not yet dated" in their place. Fans who are watching the camera get its pictures at once. If it drops again within the 8 s, the change is made as for a feed with no dates:
after 10 s, or once a live picture has stood still for 2 s. The desk then says "not yet dated" until the camera returns.

Two things keep cameras on the same instant:

- **Encoders on different machines need the same time**, as NTP gives them. No other node's clock matters, nor a phone's.
- **A camera whose pictures take longer to arrive**, as over a radio, needs that difference as `delay_ms` in the venue file. To find it, pause the
  console's replay desk on something that all cameras see.

An encoder that is short of processor time for over 10 s dates its pictures too late, by as much as it is behind.

If a camera drops within the 8 s, nothing tells how late its pictures were. Those seqs are **undated**, which a date with `filmed` of 1 says.
A change of angle from them starts as a tap would. A change to that camera, the desk and a cut's marks treat them as a time when it was off. A cut that spans them has them, undated. So does one by seconds alone that ends with them.
A cut names a camera whose angle it lacks for want of dates. A node or a page of v0.3.0 takes an undated picture for one of 1970, also in a saved replay.
