# N-players-3: a phone woke up with a grant that had run out while it slept

## How it showed

By reading, and then in a test: a device sleeps for 8 hours with a grant in hand, or in its socket, and has up to 2 s of it left when it wakes. Promise 4 allows four slots in all.

## Cause

The phone's clock was Go's monotonic one, or `performance.now()`. Both stand still during a suspend on Linux, Android and Apple's systems.

## Fix

The phone's clock counts sleep, so its logic needs no rule for it. The Go client adds the difference between the kernel's two clocks (`viewer/clock.go`). A page adds what the wall clock has gained
on `performance.now()` (`web/player/clock.ts`).

## Cost

Two system calls for each input of the Go client. A page misses a sleep of under 0.2 s, and one during which its wall clock is set back by as much. It takes a wall clock that is set forward for a sleep, and then loses its grant until the next status.

## Attacked

An independent review found that the fix made a replay skip. After a sleep, or a step of the wall clock, all that the element had in hand was overdue, and it jumped to the end of that: 4 s in a test.
A viewing that does not keep up with a camera now ignores the phone's times after a sleep, and has the phone time it anew at the next segment, as after a pause (`TestAReplaySkipsNothingWhenThePageSleeps`).

The page's wall clock was then stepped in Chromium:

| Watching | Step | Result |
|---|---|---|
| A replay | An hour, forward or back | No break |
| A camera | An hour back, or 0.5 s forward | No break |
| A camera | An hour forward | One jump of 3 s, and no still picture |

A second review found no fault in that mend at half and quarter speed, of a replay or of a camera, with a simulated element.

## Tests

`TestAGrantAgesWhileThePhoneSleeps` and `TestAGrantAgesWhileThePageSleeps`, with clocks of their own. No real device was suspended, and the code for Apple's systems has only been compiled.
