# F-C: phones that needed all their weak paths fell two rungs under

## How it showed

Where a fifth of the phones need two or three weak paths together for their fair rung, one or two segments of an evening were two rungs under it. Where all do, dozens were.
On ladders with close rungs the same happened on full links: wild night 220 had 159 such segments.

## Cause

A plan is made of estimates, less the links' slack, and it holds climbers back. So its base is often one rung under the fair one. A phone with little in hand went one under its base.
The promise allows one rung, and it was spent twice. Slow paths were also measured too low ([F-8](f-8-estimate-stays-low.md)).

## Fix

Only the plan knows by how little it missed a rung, so it now says so. A grant is **tight** if the next rung would have fitted with a fifth more on the viewer's paths, and a sixteenth more on their links,
or an eighth on a link that has refused nobody (`solver/floor.go`; since [N-check-8](n-check-8-full-lossy-links.md) it is an eighth on all but small ones). That reckoning ignores the pace of climbing. A phone's floor is its base if the grant is tight, and one under it if not. No grant is larger than it was.

Segments two rungs under fair, simulated:

| Evening | Before | After |
|---|---|---|
| A fifth of the phones on weak paths, six evenings | 4 | 0, and 0 on six more |
| Wild night 220 | 159 | 0 |
| Wild night 148 | 51 | 0 |
| Wild night 221 | 9 | 0 |
| Wild night 259, a mean over networks | 53 | Under 1 |

A drill of 122 fans, 72 of them on weak paths, also held. Nights 220 and 221 were played before phones could go under their floor in a heavy scene ([F-9](f-9-heavy-scene.md)).
That gave them 72 and 18 such segments again, where the floor was right and the phone went under it. The fix of [N-phone-33](n-phone-33-needless-shedding.md) took night 220 back to none.

**Still open:** wild night 259 has wires of 3 Mbit/s. A path there waits for its wire so often that it delivers a tenth to a quarter less than its ceiling, which is what the optimum counts. Seven networks of nine have a few breaches.
More doubt for a path that is a large part of its wire was tried. On 16 evenings it took the segments from 42 to 47 and the waits from 7 to 13, since the phones that are left go under a tight base for want of bytes. It was not kept.
Wild nights 289, 30104, 30418 and 30522, with wires of under 1 Mbit/s, read paths at as little as a third.

## Cost

A grant has one more byte, and the protocol is version 9. A saved plan has one more bit, and older ones are read as before. A solve makes two more passes over the viewers.

A phone whose grant is tight, but whose base is in truth the fair rung, has no rung to give up before it stalls. Wild night 168, with scenes of 1.5 times nominal on weak paths, went from 1 steady wait to about 7.
A margin of a seventh on paths took that back, and gave 259 more segments instead.

## Tests

`TestAPlanThatOnlyJustMissesARungKeepsPhonesToTheirBase`, `TestAFanKeepsToABaseThatIsTight` and `TestAPhoneDoesNotGoUnderAGrantThatOnlyJustMissedTheFairRung`.
`TestPhonesThatNeedAllTheirWeakPathsStayFair` plays networks until one fails, and is marked as expected to fail.
