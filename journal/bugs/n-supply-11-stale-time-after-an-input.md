# N-supply-11: a phone that was held up chose a rung by a grant that had expired meanwhile

## How it showed

In a drill of `herd` on too few cores, the witness saw two wishes leave their phones under grants that were 2.004 and 2.11 s old. Promise 4 allows 2 s. The phones' process was being held up for as much as
1.6 s. One of the segments is on record as chosen when its grant was 1.71 s old.

## Cause

The Go client read its clock once, took in an input, and then chose and wrote by that reading. An input may be a frame with hundreds of kilobytes to hash and signatures to check, which is most of the time
that a phone runs, and so is where it is most often held up. The record's time of the choice was the same old reading. The page already read its clock again.

The drill's tapes were not kept, so this is the one cause that could be reproduced, and not a trace of those two wishes. The phone's core was tried too, with links that hang, refuse, have the phone rest, or hear
a tap late. It asked for no segment under an expired grant, since it chooses again before it deals a segment that has not begun.

## Fix

`Viewer.do` reads the clock after the input.

A process can still be stopped between its last reading and its write, which is now the microseconds of one `Advance`. No program can close that. To the link such a wish is one that the network has delayed, and
it begins no higher rung without a plan of its own. The witness goes on counting it, by its own clock, and now says how long the phone held the wish.

## Cost

One more reading of the clock for each input.

## Tests

`TestAPhoneThatIsHeldUpByAnInputChoosesByTheTimeAfterIt`, in virtual time.

## Attacked

An independent review read the change, and found no fault. The test fails without it, and the witness allows what it did.
