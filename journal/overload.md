# Why a few seconds of overload became long stalls

**The problem.** The thin stadium failed three times, each time around a few emulating machines. We had blamed their tunnels' queues.

We put two thin links on each machine of one core, and watched. The wait was 47 s. Hardly a packet was lost, and a probe's round trips
stayed under 150 ms, so the queue was inside the link: its plans waited up to 2 s behind its phones' messages. The machine's time went on packets, about
15 each way for a viewer each second, and the tunnel took twice as much as the link.

A link in that state sent 30% of its rate and still offered all of it, since its wire was never late. Every late request then brings
a new forecast, a theft, a cancel and another request. So packets do not fall as bytes do, and even the lowest rung does not fit.
We guessed that the machines' BBR made it worse. With Cubic the wait was 51 s.

| Changed | Why |
|---|---|
| Ticks ride on answers, and idle paths tick seldom ([CPU](cpu-cost.md)) | Fewer packets for each phone. |
| Neighbouring links are dealt to different machines | One end of the hall is three times as full as the other, and a machine that stops no longer takes all of a phone's paths. |
| An MTU of 16,000, and machines half idle | A write is one packet. The host holds back a machine that nears its share. |

The stadium then held at its first try, with a wait of 0.15 s. We did not run these apart.

**Not fixed.** A link that is short of processor time does not offer less, and nothing limits its forecasts. The overload is avoided, not survived.
