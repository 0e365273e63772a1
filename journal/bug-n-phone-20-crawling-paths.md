# N-phone-20: fans who need several crawling paths wait

## How it showed

On wild night 307 the lowest rung is 154 kbit/s. A fan with paths of 49, 69 and 137 kbit/s waits for over a second several times. Wild nights 170 and 289 are alike.

## Cause

The link reads such a path at up to six times its rate: 219 kbit/s for 69, and 401 for 64. The plan then grants too much, and the phone deals the path more than it can bring. The fan has no spare path to rescue with.
Why the reading is high was not traced. One packet takes such a path 0.2 s, so a sample holds very few.

## What was tried

This is open. Dealing by real sizes, and the other mends and trials of [F-3](bug-f-3-fast-path-full-link.md), left between none and seven waits on this evening, and most often four. No change to the meter was tried for it.

## Cost

None.

## Tests

`TestBugFansWhoNeedSeveralCrawlingPathsDoNotWait` is expected to fail.
