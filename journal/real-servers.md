# The hall and a race meeting on separate machines

## The questions

One machine of 32 cores cannot answer these: its crowd and its edges share cores, it cannot lose one server's unsynced writes, and it holds a fifth of the race meeting.

1. What does these machines' network carry without loss, by a machine's cores? [It dropped packets](where-the-time-goes.md#past-the-limits) in every run so far, so every size below follows from this.
2. Does the hall keep its wait of 0.1 s on three servers, when one loses its power and its unsynced writes at a goal?
3. Do 50,000 fans in two rooms wait at most 0.3 s, and 0.8 s if the loss of a room strikes them, at a quality of 0.9?
4. With eight idle cores for each controller, what holds up the slowest slots of 400,000 viewers? That needs all of a 32-core machine, with nothing beside it.

All machines were virtual, on AMD EPYC hosts that withheld up to a quarter of their time. Their speed can differ by a factor of two. Each run was made once, and phones got packets of 16,384 bytes.

## 1. The network

It is a tunnel in user space, whose speed does not follow a machine's cores. Each figure is 4 s of `iperf3` between two machines.

| Cores | One TCP stream, Gbit/s | Eight | Eight, with segments of 1,400 bytes |
|---|---|---|---|
| 8 | 1.8 | 2.1 | 1.0 |
| 4, two pairs | 1.2, 1.0 | 1.8, 0.6 | 1.2, 1.2 |
| 2 | 0.8 | 2.4 | 0.6 |

So we planned for 0.45 Gbit/s a machine. The hall needs 9 on each of two servers, and the race meeting 20 on each of four. **Full rate is out of reach by 20 and 45 times.**
There are two ways to shrink: fewer seats at full rate, or every seat with all rates and sizes divided. The second keeps all that goes by the viewer, the link and the camera.

## 4. The slowest slots of 400,000

`BenchmarkSlot`, with eight cores for each controller and for the synthetic edges, on a machine that had just started.

| | The host withheld, core-seconds | Median slot, ms | p99 | The leader's memory |
|---|---|---|---|---|
| With tallies | 748 | 386 | 9,803 | Over 2.3 GB |
| Then without | 130 | 30 | 112 | 0.7 GB |

**The first run collapsed**, with 24 changes of leader, and the second did not. They differ in their order too, since a virtual machine's first touch of a page is slow. So this does not say that tallies alone do it. It does show what grows.

- The night's ledger was about half of the heap at first. Once batches were late, every viewer counted as silent, and the book of silences and its exchange took 0.5 GB more. So a controller that falls behind gets more to do.
- Without tallies the leader makes 120 MB of garbage a second, a third of it in decoding the census, and marks for 45 ms every 2 s.
- In the slow slots the solve stayed near 15 ms. The rest was the wait for batches and the sending.

Nothing was changed. The ledger and the silences belong in a process of their own, or should be cut by viewer.
