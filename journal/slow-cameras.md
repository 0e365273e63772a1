# Seeing a camera that falls behind

**The problem.** With 1080p50 on four cores an encoder ran at 56% speed, and the status said "All is well" in nine readings of ten. A camera counted as well if any part had come in 3 s. A fan counted as stalled only if a whole slot had no video, and at that speed stalls are about 160 ms each.

## Options

Only the chosen ones were built.

| For the camera | |
|---|---|
| The encoder reports its speed | A venue's own encoder would not, and it would miss a slow network. |
| Arrival against capture time | It needs clocks that agree, and an encoder dates its pictures anew once they are late. |
| Video received in the last 10 s | Whole segments make that 80 or 120% for an encoder that keeps up. |
| **Growth of the least lag** (`core/pace`) | Chosen. Bursts only add lag, so the least in 3 s is the encoder's own. In the tests 56% and 85% show within 15 s, and 97% within 35 s. With up to 0.5 s of jitter on parts, or 0.3 s on segments, 40 runs of ten minutes gave no false alarm. |

One silence is an outage, so the measure starts again after it. A very slow encoder of whole segments is silent before each, so repeated silences count.

For fans, a report's wait includes the start-up after each tap, and would call every goal a stall. Tallies keep the two apart, so the count is of fans whose tallies gained 0.5 s of stall in 10 s.

**Radios.** Nothing but a phone shows that a radio works, so one with none is `idle`. Remembering that it once had a phone would differ between controllers, and would call a dead radio up.

**Not seen:** an encoder that keeps time by dropping frames, and one that fell behind once and has kept pace since.
