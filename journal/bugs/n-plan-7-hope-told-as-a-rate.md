# N-plan-7: phones were told that a faded path had healed, and waited for it

## How it showed

On wild night 30543 a path of 66 kbit/s was said to carry 3,122. The fan waited 3.3 s for slices on it, while its other path, which could carry all, was idle.
Wild nights 30522, 30366 and 30320 are alike.

## Cause

Three rules raised an estimate with no evidence, so that a healed path would be found again: four times after 2.5 s with no backlog, twice after 10 s, and up to the first guess when short writes were acknowledged at once.
The same number went to the plan, to the phone and into how much the socket was fed. The status that took it back then waited behind those bytes.

When a phone hung up on such a path, the link dropped its measurement at once. The phone's last report still called the path up, so one plan took it for 20 Mbit/s.

## Fix

What is hoped is now apart from what was measured (`meter/hope.go`), and only the plan hears it. The phone deals by the measurement, so the path is tried only as far as the other paths are as full.
The measurement follows the hope up to four times what the path has just carried with no backlog. It outlasts a hang-up by two slots.
A phone takes a path whose news of the plan is stale to have that much of a queue.

With [N-phone-20](n-phone-20-crawling-paths.md)'s mend, 16 evenings of 30 fans with crawling second paths went from 36 steady waits and 21 segments two rungs under fair to about 7 and 3.

## Cost

A path that has healed is found again a little later. Where every good path stops for 1 to 2 s, 3 evenings of 12 had a segment two rungs under fair, against none.
Letting the measurement follow the hope faster took back one of those, and doubled the waits beside crawling paths. A hope that is wrong can still have the plan grant a rung too many for a second or two.

## Tests

`TestAPhoneIsNotToldWhatIsOnlyHopedOfAPath`, `TestAPathsMeasurementOutlastsAHangUpByAReport` and `TestAPathWhoseStatusesAreStaleIsDealtLittle`. `TestNoLinksPlanDrawsPartsFromAnHonestPath` has a link that dates its plan ahead, and one that has lost the leader.

## Attacked

An independent review turned each piece of this change off in turn, on the same simulated evenings and networks. The 60 wild nights are 23049 to 23108, which nobody had played.
The last three columns are the covered wait's p99 in small halls, on two networks, two and one.

| Off | Wild nights broken | Steady waits | All long stalls | Wait p99, geometric mean | Match night | Near live | Lossy night |
|---|---|---|---|---|---|---|---|
| Nothing | 0 | 0 | 76 | 0.344 s | 0.148 s | 0.144 s | 0.219 s |
| Hope kept from phones | 2 | 2 | 65 | 0.340 s | 0.167 s | 0.154 s | 0.206 s |
| Feeding by jitter | 0 | 0 | 81 | 0.350 s | 0.165 s | 0.146 s | 0.207 s |
| Less in crawling sockets | 2 | 2 | 65 | 0.344 s | 0.150 s | 0.148 s | 0.219 s |
| A stale plan as a queue | 2 | 2 | 77 | 0.328 s | 0.153 s | 0.157 s | 0.202 s |
| Crawling paths do not count as planned | 0 | 0 | 78 | 0.347 s | 0.148 s | 0.144 s | 0.219 s |
| All five | 3 | 4 | 79 | 0.336 s | 0.136 s | 0.143 s | 0.204 s |

Ten small ordinary evenings held with all five on and with all off, at 0.187 s against 0.200 s. No piece does harm that these runs can tell from chance, so all stay. They cannot rule out some 10 ms more in the wait's p99. Feeding by jitter and the last piece show no gain here, and
stay for the halls that they were made for. Blackouts are now [N-plan-14](n-plan-14-after-a-blackout.md).

A plan that is dated ahead is taken as born now, in both phones, so it makes an honest path's plan seem no older than it is.
