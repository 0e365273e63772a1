# Only an exact name or a known order deletes

Three releases added rules on twins and clocks, and each moved the bug. Two guesses were at the root.

| The guess | What it did |
|---|---|
| Two takes are one cut if their keys are equal and their capture times overlap, or would within the origin's uptime | The command sent no key, so its repeat outlived a withdrawal. A late repeat did too. Twins counted twice. |
| Stamps that start from the wall clock order histories that never met | A restore under a slow clock expired tonight's replays. Raising the stamps of pending replays, to be safe, put old ones at the top of the fans' list. |

`216fc1de` has the old design, and `d89ef6a4` the new.

## A cut's identity

The key is a digest of the request. If that names the play's end, it can mean no other play, and twins are deleted for each other.
Otherwise a withdrawal deletes one take, and any other unsettled cut of the name is held: kept, hidden and reported. Links are told that it has expired, so phones needed no change.

| Option | Why it lost |
|---|---|
| A `key` needs a `to` | It refuses requests that the manual recommended. Not built. |
| The command keeps its request in a file until it is confirmed | It does nothing for the API, another machine or a read-only folder, and a stale file cuts the wrong marks. Not built. |
| Delete all takes with equal keys | A button sends the same request on another night. It was our first try for short names, and an old test of rivals showed it deleting both. |
| List as one all takes with equal keys | Landed in `d89ef6a4`. A tester then hid a backup's goal behind tonight's. Tries that run up to now must since end within 5 minutes. |

That last bound is a guess, but it decides only the list. It still hid [one of two plays within 5 minutes](bugs/T36-2-two-plays-as-one.md), so the caller now says when a cut was confirmed. `kestrel replays` names a hidden take, and `kestrel offer` shows it.

## The order of expiry

Each life of an origin draws a number and counts its replays. A replay records the newest that it knew of each life, and pushes out only those.

| Option | Why it lost |
|---|---|
| One random name for each history, drawn on empty disks | Disks that go back to a snapshot fork a history under one name. Not built. |
| Keep the widened stamps beside the lineage | No rule on them could then be shown to matter, so all three went. |

Stamps still order the lists, and say which of two settled replays has a shared name. They are now the origins' time, and above all that is known.
Replays of earlier releases have no lineage, and are ordered among themselves by their stamps. So a restore under a slow clock, with both sides from before v0.5.3, is not protected.

## Costs

- Up to twice `replays_mb` after a restore or a long partition.
- About 10 bytes in a description for each life that still has replays.
- A restored withdrawal, however old, holds an unsettled cut of the same name, which fans used to keep. A withdrawal that only edges know has no time to go by.
- A held take needs an operator's word.
- A camera's take that began after a withdrawal, at an origin that had not heard of it, loses its window too.

## The check

The origins' simulation has seasons of repeats, clips, lost files, restores and fast clocks, which a model judges by what was asked and in which order. Nine mutants each take one rule out, and all are caught within 94 seeds.
