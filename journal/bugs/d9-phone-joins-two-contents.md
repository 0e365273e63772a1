# D9: a phone joined the parts of two contents into one segment

## How it showed

An encoder that gave two origins different bytes for one seq had both signed. A phone whose links had them from different origins played parts of each.

## Cause

Each part was checked alone, from the state in its own header.

## Fix

Before a part is played, its header is held against the one before. If it does not follow, the phone leaves the rest of the segment.

## Cost

One block of SHA-256 for each part. Such a segment is cut short, even in a replay.

## Tests

`TestAPhoneNeverJoinsThePartsOfTwoContents`, and the vectors that the TypeScript phone replays.
