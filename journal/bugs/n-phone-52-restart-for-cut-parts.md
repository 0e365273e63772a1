# N-phone-52: a segment began again at a lower rung for the sake of parts that would not play

## How it showed

By reading, and then in a test of one phone. No evening was traced to it.

## Cause

A viewing that has fallen behind the camera leaves out the end of a segment (`trim`). `forestall` still counted those parts as yet to come, and so foresaw a stall that there would not be.

## Fix

It counts only the parts that are kept.

## Cost

None.

## Tests

`TestASegmentDoesNotBeginAgainForPartsThatAreCut`.
