# D9: a link joined the parts of two contents into one segment

## How it showed

An encoder gave two origins different bytes for one seq. A link that changed origins in mid-segment held a segment that no origin had.

## Cause

Each part was checked alone, and nothing was held against the digest that the origins had announced.

## Fix

A part that does not follow the one before counts as its source's refusal. One that ends other bytes than were announced has the segment dropped, and fetched from another source.
A link may thus fetch a segment twice, so it ends a stock player's response that would go on with another content.

## Cost

One block of SHA-256 for each part. A stock player that takes a segment's parts in separate requests could still be given two contents, from two links or after such a drop.

## Tests

`TestBugALinkNeverJoinsThePartsOfTwoContents`, `TestBugAPartOfAnotherContentIsRefusedAndTheSegmentGoesOn`, `TestBugAStockPlayersResponseIsNeverFinishedFromAnotherContent`, and
`TestBytesThatAreSignedButNotTheAnnouncedOnesAreRefused`, which is back.
