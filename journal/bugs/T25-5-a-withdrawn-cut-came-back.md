# T25-5 to T25-7, T27-5 to T27-7: cuts beside an origin that is away

Two testers found these.

| | Fault | Mend |
|---|---|---|
| T25-5 | A repeated cut had a second take on an absent origin, which fans were offered after the first was withdrawn. | A withdrawal keeps the cut's key, and an origin withdraws any twin as soon as it knows both. |
| T27-5 | After a restore, replays of two nights with one name and key counted as twins, and were withdrawn together. | True twins are rivals, so neither is ever settled. A settled replay now has no twin. Without this, the mend above would have deleted tonight's by itself. |
| T25-6, T25-7 | One origin's lack of the play was a final 409, though the absent one had the play, or the replay. | Such a refusal asks all origins again, and is 503 if one does not answer. A cut that was begun is 504 while a peer may have the rest. Wrong marks thus also get 503 while an origin is down. |
| T27-6 | A cut that lost its short name was saved and listed, but answered with 409. | It is confirmed by its full name. |
| T27-7 | Any newer bounds let a lone origin delete. | Only lower ones do. |

The next tester found faults in these mends, and in their neighbours:

- T30-1: a backup's withdrawal deleted tonight's cut of the same name and key, if neither was settled. See below.
- T30-2: a late twin brought back an old title and a withdrawn angle. Twins now share both.
- T30-4: a clip that was refused for room used up its name, since the command then withdrew it.
- T30-5: a controller that missed both a restored event and its end kept the night twice.
- T30-6: twins were listed as two replays, so an operator who withdrew the spare lost both. They are now listed as one.

## What makes two takes twins

| Rule, besides one name and key | Outcome |
|---|---|
| Neither is settled | Lost tonight's replay (T30-1). |
| And they were made within an hour | Still lost it in the tester's run, whose cuts are seconds apart. |
| And they are of one take of the camera | Not built: an encoder can outlive the loss of every origin's disk. |
| And their footage overlaps in capture time | Loses nothing, but misses T25-5's own case: a cut of the last 6 s, repeated 9 s later. |
| Or the later one's origin was already running when the earlier was filmed, within its live window | Chosen. A backup is older than every life that follows the loss, however short the time between. That span is read from a monotonic clock, and counted back from the footage's end. |

A withdrawal keeps the lead's key, dates and end, and that reach. Every description had the first three already, and the reach is in the JSON of the settled cut, so neither files nor messages change their format. Takes without dates, and withdrawals by older releases, have no twin.

## What remains

- **N-twins-1, open.** A repeat with other footage, after a whole window or at an origin that has restarted since, is kept as another replay. It looks like a cut after a restore.
- **T30-3, open.** Edges do not pass the key on, since it is not signed. So a twin returns for as long as every origin that took the withdrawal is away.

The tests are in `internal/origin/twins_test.go`, and `TestRaisingTheBoundsDeletesNothingWhileAPeerIsAway`.

## Since v0.5.3

[A take in doubt is held](../known-order.md), which mends N-twins-1 and T30-3.
