# N-meter-15: a whole wire is underrated while every path over it crawls

**This is open.**

## How it showed

An independent review of [N-meter-11](n-meter-11-ordinary-evening-sag.md)'s mend found it on the meter's bench. Every path over a whole wire of 300 Mbit/s fades at once. The table has the wire's estimate, in Mbit/s.

| Paths | Each carries | After 2 s | After 10 s | After 20 s |
|---|---|---|---|---|
| 20 | 75 kbit/s | 1 | 8 | 57 |
| 20 | 150 kbit/s | 12 | 26 | 117 |
| 60 | 300 kbit/s | 17 | 203 | 299 |
| 120 | 500 kbit/s | 45 | 299 | 299 |

The plan books no more than that meanwhile. The review saw the estimate back at over 250 Mbit/s within 0.5 s of the fade's end. No breach of promise 5 has been traced to it.

## Cause

After a fall to under a third, a trial that shows no relief only doubles the estimate, since bytes that are sent twice can hide the relief. Crawling paths never fill the doubled rate, so it then rises only in slow steps.

The same doubling errs the other way on a wire that has fallen to 1 Mbit/s under 60 phones. That was rated at 4 Mbit/s after 8 s, and at 12 after 20 s. One of 2 Mbit/s was followed to within 2%.

## What was tried

Taking the wire for whole after such a trial is what the link did before N-meter-11. It was then underrated for 4% of the time in halls where nearly all paths fade, and not 10%. But 15 of 32 halls with a deep sag broke promise 5, and not one.

A second review built two more, on the bench. Each has all four whole wires of the table right after 10 s, and each takes the wire of 1 Mbit/s for one of 300.

- **Doubling only if the trial saw bytes sent twice, or some speeding up**, and clearing the wire if not. The simulated tests of sags pass with it. But it lost 4 of 120 sags on the bench that are followed now,
  and [N-check-7](n-check-7-slow-wire-in-an-ordinary-hall.md)'s hall had 61 segments two rungs under on 12 networks, in place of 54.
- **Doubling again each half segment** while the paths have backlogs and do not fill the estimate.

Both were taken out: an overrated wire stalls fans, and no harm has been traced to one that is underrated while its paths crawl.

## Cost

None.

## Tests

`TestAWholeWireIsNotUnderratedWhileEveryPathCrawls` is marked as expected to fail.
