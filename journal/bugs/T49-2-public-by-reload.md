# T49-2: apps do not learn a public address that a reload has changed

Found by an independent test of N-desk-8's mend. They went dark when the other edge died.

## Cause

Clients read the list of edges again once an edge has been away, and a reload shows no absence.

## Fix and cost

That part of the mend is undone: `public` takes a restart again.

## Test

`TestFingerprintsSayWhatAChangeTakes`
