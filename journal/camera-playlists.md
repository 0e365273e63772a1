# Cameras that are fetched as playlists

ffmpeg opens a live playlist three segments from its end, however old those are. So a dead camera looped, withdrawn footage returned, and dates were late by a lag that changed with each connection.

| Option | |
|---|---|
| Remember what was played | A new process remembers nothing, and it dates nothing. Built only for relays and DASH (`repeats.go`). |
| Drop pictures until the reader has to wait | A slow server looks like the live end. Not built. |
| Fetch the segments ourselves | Exact, but it needs renditions, keys and byte ranges, which ffmpeg has. Built only for DASH with templates. |
| **Watch the playlist, and let ffmpeg fetch** | Built. A segment ended when it appeared, so each picture is shown a fixed time after it was filmed. Two connections then never show the same one. |

From ffmpeg's packager on loopback, in one run, dates were 0.12, 0.16 and 0.10 s late with segments of 1, 2 and 6 s. A camera by RTSP has 0.18 s.

ffmpeg picks where DASH starts, so that is [scheduled by its stamps](bugs/n-camera-5-dash-lag.md), and [relayed to it as a recording](bugs/T56-1-dash-in-jerks.md).
