# N-phone-82: a fan ran dry at an edge that had lost the other servers

Found by an independent record of phones under faults. Fans with one link stalled for 1.8 to 2.7 s when their edge was cut off from the origins and the controllers, but not from them.

## Cause

Such an edge asks its phones to leave after 1.5 s. A phone heeded that only once the edge's last plan was 2 s old by a status, and then waited 0.5 to 1.5 s more before it dialled, as if it had video coming. It has 2.5 s in hand.

## Fix

An edge that asks to be left is stranded once its plan is 1 s old. A phone with no good path then dials within about 0.2 s.

## Cost

When a whole venue loses its origins and its controllers together, its phones' first vain dials come within 0.7 s, and not 1.5 s.

## Test

`TestAPhoneLeavesAnIsolatedEdgeBeforeItRunsDry` had stalls of up to 0.8 s, and has none.
