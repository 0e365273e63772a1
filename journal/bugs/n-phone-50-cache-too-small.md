# N-phone-50: a fast link drops segments that it is still sending

## How it showed

The ordinary evening of [F-3](f-3-fast-path-full-link.md), with 504 seats, still had one to three steady waits in each run. They had been put down to [N-phone-32](n-phone-32-rescue-idles-main-path.md).
A trace of the link's side showed that the fan's main path stood idle before any rescue, since its link no longer had the segment.

## Cause

Every link had a cache of 80 MB, whatever its rate. That is about what a link of 300 Mbit/s sends in a segment's time. This one carried 1.9 Gbit/s, for 25 feeds. In a heavy scene it dropped segments
that it was in the middle of, and fetched them again from their first part. A viewer may cause only two fetches a second, so the path idled between them.

## Fix

Unless `cache_mb` is set, a link has 80 MB for each 300 Mbit/s of its `kbps`, and at least 80. A value that is set is the bound, as before.

## Cost

A link of over 300 Mbit/s may take more memory: up to 267 MB of video for each Gbit/s. A venue file that says `cache_mb: 80` keeps the bug on such links, until the line is removed.

## Tests

`TestAFastLinkKeepsTheSegmentsThatItIsSending`.

## Attacked

An independent review reckoned the memory from the code, and did not measure it. The heap may grow by 12% between collections, which over 270 MB of video is more than the venue file allowed for. It now says so.
The sizes in docs/operating.md cover that, with about 0.1 GB to spare, and the installed unit has no limit on memory.
