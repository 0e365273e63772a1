# N-plan-8: a phone that reached more than four links never tried the others

## How it showed

On wild nights 30150 and 30204, fans with five or six links in reach waited again and again on four paths of about 100 kbit/s. A fifth could have carried a higher rung.

## Cause

A phone holds four paths at most, and took the first four that it was given.

## Fix

It keeps the others as spares (`phone/spares.go`). While its paths cannot carry the top rung, it gives up the weakest for a spare that promises twice as much, by its signal, the first guess, or what it carried when last held.
Four wild nights with many paths went from 22 steady waits and 20 segments two rungs under fair to 14 and 2.

## Cost

Each trial is a handshake, and a spare with no signal is taken for 20 Mbit/s until it is measured. A spare that heals silently is tried again only when a held path becomes far weaker than the spare last was.
A phone whose paths are fast and whose links are full tries none. The page holds three links by its own search, and is as it was.

## Tests

`TestAFanFindsItsOneGoodPathAmongMoreThanItCanHold` and `TestASpareIsTriedWithNoStallUnlessALinkIsOverloaded`.

## Attacked

An independent review saw the first test fail with spares turned off. It found that a good path could be given up for good, and that trials stalled fans: see [N-plan-11](n-plan-11-good-path-given-up.md).
By a reading of the code, a lying link can keep its own place and stop the trials, by claiming a high rate or overload. It cannot have any but the weakest path given up.
