# N-players-9: WebKitGTK once stopped just after its first picture

**This is open.**

## How it showed

In one run of `make players`, on a busy machine, `TestWebKitGTKPlaysOnAfterAnUnderrun` said that the page had never started.

## Cause

Not traced, but the test read it rightly. The page showed a picture, and never a second of motion. Its last request, for the top rung's init segment, came 2.4 s after the browser was started.
When the test killed the links 6 s later, the page did not dial again in the 5 s that were left, where a page that is well does so within 0.2 s. So its script was no longer running:
the browser's web process had hung or died. The log does not say which, nor whether the page provoked it.

It came before any fault, so it is not the wait after an underrun of [N-players-5](n-players-5-webkit-hangs-in-a-seek.md), though the two may have one cause.

## What was tried

No fix at the time. WebKitGTK started in the five other runs on the same code: two in that `make players`, two in `make bugs`, and one of the test below. The next step is to take the stacks of the web process when a run sees no motion.

## It froze again, with its script alive

Once the page kept the element to each part's time, it froze for good in 2 of 4 runs of one `make players`: 1.7 s after its first picture, and 26 s into `TestPlayers`.
The picture went back one frame and never moved again. The page went on asking for the list of feeds, so this is not the dead script above.

**The likeliest cause is that the page took a pause of the browser's for the fan's.** That is inferred, and was not seen:

- The last screenshot of `TestPlayers` has no notice after 98 s. The page shows one for a picture that stands, unless it is paused.
- The page took 0.5 Mbit/s in that run, which is about 28 s of video. A paused page stops fetching.
- A pause seeks to the middle of its frame. A change of rate is a seek too in WebKitGTK, and runs with many changes often went back a frame.
- WebKitGTK unmutes and pauses an untapped element at a change of rate. The page undoes that at once, but took any later pause for the fan's. Keeping to time makes many such changes.

Eleven runs logged the element's state, at a load of 120 to 180 on 32 cores. Six of them forced extra changes of rate. They had 123 pauses, each undone at once, and no late one. So **the freeze was not reproduced.**
All eleven failed the test, by stutter or by not starting in time, so they say little of a machine with cores to spare. Three stood in other ways, with video buffered ahead and the element not paused:

| What stood | State |
|---|---|
| The clock, for 16 s, after a change of rate during a seek | Not seeking, `readyState` 4. The page's jump came only then, perhaps because it makes none while parts wait to be appended. |
| A seek at an underrun, for 7 s | As in N-players-5. |
| A jump made before the first picture, for the 6 s that the run had left | Seeking, `readyState` 1. |

A guard was built (a8c19e41) and reverted, since nothing showed that it helps. It undoes any pause that it did not ask for within 2 s of a change of rate that paused a muted element. Browsers that do not pause at a change of rate never get there.
`TestASecondPauseAfterAChangeOfRateIsUndone` fails without that, on a model of the element. **It is not known to mend the freeze.** One run with it and no logging stuttered under the same load, stood for 1.1 s at most, and failed.
The next step is to log who calls `Playback.pause`, in many runs with cores to spare.

## Cost

None. The guard took 63 bytes of the script, and in WebKitGTK lost a pause from outside the page, as by a headset, within those 2 s.

## Tests

`TestWebKitGTKPlaysOnAfterItsFirstPicture` is marked as a test that may fail. `make players` and `make bugs` run it. The other tests of WebKitGTK are as they were, so this can still fail them.
