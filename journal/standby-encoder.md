# A standby encoder

A second encoder already stood in for a dead one, but fans froze for 3.4 to 4.1 s, and whichever had started later had the feed. A take keeps its camera's name until it has been silent for 6 s, and edges judge that as well as origins.

| Option | |
|---|---|
| Both always send, and takes carry a priority and a shorter silence | It doubles the origins' input. The rule is in origins and edges, and signed in statements, so it is a change of protocol. A short silence would also flap between takes that are both on time. Not built. |
| Two sources into one encoder | It covers the venue's encoder, and not our process or its machine. Not built. |
| **The standby sends nothing, and begins a take when it is needed** | The take that began last has the name at once, so nothing else changes. Built. |

The standby asks the origins ten times a second how long the camera has been silent. That question is also its sign of life for the status. The price is that a takeover needs an origin that answers, and that the standby's path is not tried at full rate until then.

## Measured

Real processes, Chromium on the fan's page, a delay of 2.5 s, two rungs passed through, and SIGKILL to the main encoder. Each encoder had a sender of its own. A freeze is a time of over 120 ms for which the video's clock stood still.

| The standby's key frames are later by | Freezes | The cut across it | Delay afterwards |
|---|---|---|---|
| 0.1 s | None | Whole | 2.5 s |
| 0.7 s | None | Whole | 2.5 s |
| 1.3 s | None | Whole | 3.1 s |
| 0.7 s, at a delay of 1 s | None | Whole | 1.1 s |
| 1.3 s, at a delay of 1 s | None | Whole | 1.8 s |

A fan goes on at a key frame of the new take, so up to a segment may be shown twice or skipped. A later check saw [up to 4 s](bugs/n-phone-100-standby-repeats.md).

## Found by reasoning

When origins return after an outage, the camera looks silent just while the main encoder is sending its backlog. A takeover then would have cost that footage. So the standby waits 3 s after any question that no origin answered, and an encoder that stands down first drains its outbox.
