# D13: phones held grants of 16,000 kbit/s on a link that declared 4,875

## How it showed

A link lowered its declaration just as the leader failed. For four slots its statuses went on telling the plan's shares. That breaks promise 1.

## Cause

The ledger shrank every share alike for the link's own sending, but a status copied the grant from the plan.

## Fix

A status has the link's own share as shrunk (`Ledger.Shrunk`). A watching phone that holds more is told at the first review of the next slot.

The witness held every telling of a grant to be the same. It now lets a link tell its own share as less only where, and as far as, the link's record of that slot
shows that it shrank its shares (`shrunk_to_kbps`), or where a kill lost that record. It holds all else to the plan as before.

## Cost

At most one more status a slot on each path, while a link declares less than its plan, but see [N-players-1](n-players-1-statuses-repeat.md). A told split may add up to less than the rung's bitrate.

## Tests

`TestALinkThatLowersItsDeclarationTellsNoGrantsAboveIt`, `TestAShrunkShareIsToldAsTheNextSlotBegins`.

## Attacked

An independent review found a new bug in the fix: [N-players-1](n-players-1-statuses-repeat.md). It also found that the witness let a link tell any smaller share at any time,
and tied that to the record. The witness's tests now plant a share that is smaller with no shrinking, and one that is smaller than the shrinking explains.
