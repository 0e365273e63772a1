# How near the camera

**The question.** Fans can see the pitch, and screens run 2.5 s behind it. The default was to become 1.5 s if that cost no long stall, and under 0.01 of quality, on three evenings.

Simulated, with two seeds of each. The Wi-Fi hall is at full size. The others have 720 seats on 12 links, so a failed link strikes more of the hall than it would of 60.

| Evening | Long stalls at 2.5 s | At 1.5 s | Quality at 2.5 s | At 1.5 s | Wait p99 at 2.5 s | At 1.5 s |
|---|---|---|---|---|---|---|
| Three edges | 0, 0 | 0, 1 | 0.927, 0.925 | 0.927, 0.929 | 0.082, 0.081 | 0.086, 0.079 |
| Wi-Fi | 0, 0 | 1, 2 | 0.924, 0.929 | 0.928, 0.932 | 0.076, 0.076 | 0.079, 0.080 |
| 30 ms and 0.5% loss | 0, 0 | 0, 0 | 0.908, 0.896 | 0.914, 0.896 | 0.196, 0.184 | 0.197, 0.180 |

**The default stays 2.5 s.** Quality and the usual wait do not suffer, but the long stalls do. The three traced on Wi-Fi follow a dead radio. A phone then hears nothing for up to 1.5 s while it roams, and TCP
takes longer to resume. It has about 1.2 s in hand, so no rule of the phone's can cover that. The one on edges follows a wire that silently falls to a fifth. A venue that can bear a few such stalls in an evening can set `live_delay_s: 1.5`.

**Falling back.** A phone that stalls stays that much further behind, by 1 s at most. It starts its next taps there too, and comes forward by 1 s a minute. We looked for a way to fall back before the stall, and there is none
that is free: to play slowly is a wait too, and the faults above give no warning.

**Fewer reports** were weighed at the same time, since [each costs air](cost-of-messages-on-air.md). A quarter of them would free 2 to 5% of a radio, and up to 9% beside larger writes. But a plan is to be made from a report of every viewer in every slot,
and reports are already 1.9 of a phone's 2.2 messages a second. So they stay.
