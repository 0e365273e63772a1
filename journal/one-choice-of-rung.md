# One choice of rung

A phone chose its rung in four functions: before it had settled, after that, after a late part, and when a segment could no longer come. Each had its own arithmetic for the
buffer. Commit `6881aa39` has them. Now `abr.Choose` does all four from one forecast of a segment's bytes, part by part, at a given rate.

The phone became five packages in the same step. That was checked by itself: 176 evenings of `lab/vectors` came out the same, byte for byte.

## Against the old rules

On seeds that played no part in the design, a first version waited 0.213 s against 0.227 on 30 ordinary evenings, at the same quality. It broke 7 of 100 wild nights against 6.

## What each rule buys

Halls of 360 to 600 phones, two to four seeds, and the wait of the slowest 1% in seconds. Differences of under a tenth of the figure are noise.

| Rule | Evening | Without | With |
|---|---|---|---|
| Begin again after a late part | Mean of eight halls | 0.78 | 0.56 |
| Do so however much is in hand, and not only under 0.2 s | Thin paths; sagging wires | 0.92; 0.80 | 0.63; 0.50 (under 1 s and ten round trips) |
| Every part must be forecast to come in time, and not only the segment's end | A standing crowd | 0.66 | 0.39, for 0.8 more changes of rung a minute |
| Forecast a begun segment by the newest headers | [N-phone-72](bugs/n-phone-72-first-heavy-segment.md) | Stalls | None |
| Under the floor only for a stall of a part or more; then also a tight floor giving way early | Wild night 21029, segments two rungs under fair | 51 | 19; then 0 |

Four rules are held by scripted tests alone: one rung less on a short buffer before settling, the lowest rung at jammed links, an eighth off fading paths, and beginning again a segment that cannot come.
Following the ceilings under the floor after a stall has no test of its own. On 30 wild nights, a variant with it broke two and one without it three, but they differed in other ways too.

## Rules that went, or were not taken

- Beginning again only with under ten round trips in hand, and then at no more than two thirds of the paths' rate. Neither changed anything.
- Allowing a rung that refills a short buffer by 1 s. It gained no quality.
- Beginning again with no late part. It cut the wait by a sixth on three hard halls, but cost 0.5% of quality and half as much waste again.
- Beginning again whenever the ceiling has fallen. It helped under heavy loss (1.06 to 0.96) and nowhere else, and wasted 14 to 30% more.
- One rung less on a short buffer after settling too. Near live, it took changes of rung from 2.3 to 3.1 a minute.

Our wrong guess was that the first choice matters most. Every variant of it waited about as long. The wait depends on how soon a wrong choice is taken back.

## What is left

The phone has 3,700 lines, and the aim was 1,800. Which take is current is still settled by six mechanisms (`programme`). One signed programme with one attestation would
change origins, edges and the phones' protocol together, and was not built.
