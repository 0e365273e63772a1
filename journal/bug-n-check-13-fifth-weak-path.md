# N-check-13: a fifth weak path makes a fan wait

## How it showed

Four fans who could not read their signals had five paths of 260 kbit/s, with no fault. They had four steady waits on one simulated network, and one on another. With only four such paths they had none, though the slowest still waited for 6 or 7 s before it was steady.

## Cause

Each trial takes away a path that the fan needs. And a path that has brought 32 KB before its link has measured it is remembered at the first guess, 20 Mbit/s, so it promises that again. With paths of 400 kbit/s one phone changed them 15 times in a minute.

## What was tried

This is open. [N-phone-61](bug-n-phone-61-trials-of-a-dead-link.md)'s mend dials a spare before it gives up a path, and leaves fewer such waits. Nothing else was built.

## Cost

None.

## Tests

`TestBugAFifthWeakPathDoesNotStallAFan` is expected to fail.
