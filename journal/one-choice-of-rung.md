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

The phone has 3,700 lines, and the aim was 1,800. Which take is current is still settled by six mechanisms (`programme`). One proof in their place [lost](one-proof.md).

## The rules for a rung

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

The phone chooses each segment's rung as late as it can without leaving its paths idle. It never takes more than is granted, and with no fresh grant it takes rung 0.
It forecasts its buffer for each rung, from the sizes of the last parts, each of which tells of the rest of its segment, and from the paths' rates, and takes the highest that passes ([`abr`](../internal/core/phone/abr/abr.go)):

| The rung is | It must |
|---|---|
| For a fan who is waiting, as after a tap | Be within the links' ceilings, and have a key frame that comes in 45 ms |
| Any other above the floor | Be within the ceilings, and come in time at the rate that the phone can depend on. It must leave two thirds of the aim in hand, or add 1 s |
| At the floor or under it | Not drain a short buffer at the paths' best rate, nor stall at the fan's share of full links |

The **floor** holds from 8 s after a tap or a move. It is one rung under what the fan's equals were granted, or that rung itself if the grant is **tight**: the next would nearly have fitted.

A segment that has not begun to play begins again at a lower rung if it would otherwise stall for over 0.5 s. If most of the grant was on paths that have just gone down,
the other links then count only for the phone's share, unless they have room to spare. So does one with a late part, if that saves more bytes than it throws away, and the buffer would not outlast a lost packet and ten round trips.
So the player gets a segment's first part only 200 ms before it plays, or once little is left to come.

Parts are dealt to paths by the split. Each write costs processor time and airtime, so a part goes whole to one path. It is sliced only if it has the key
frame, or if that path could not bring it in half the time there is.

A fan whose replay has ended keeps its grant for 4 s, unless that is of the lowest rung.
