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

## 2. The hall on three servers

Each server had eight cores, a controller, an origin and an edge. One lost its power and its unsynced writes about a second after the goal, and was back 25 s later. The evening took 100 s. These are all five runs, in order within each size.

| Seats | The edges' threads | Wait p99, s | Of those struck | Quality | Stalls over 1 s | Longest gap between plans, s | Promises |
|---|---|---|---|---|---|---|---|
| 450 at full rate, with the leader on that server | | **0.286** | 0.348 | 0.893 | 0 | 0.60 | All held |
| The same, with the leader elsewhere | | **0.200** | 0.214 | 0.896 | 0 | 0.60 | All held |
| 9,000 at a twentieth | One | 3.5 | 3.7 | 0.684 | 5,712 | 0.59 | 5 broken |
| The same | One | 9.9 | 11 | 0.668 | 15,792 | 1.0 | 5 broken |
| The same | Several | **39.7** | 41 | 0.593 | 37,059 | 2.6 | 5 broken, and 7 segments were asked for too early |

**The answer is no.** The share that fits waited two to three times the aim, though nothing was lost and nobody stalled for long. In the runs of 9,000 the machines fell behind, so their waits measure the drill too.

**A wrong guess.** The drill gave an edge its threads by its bytes, so a thinned hall's edges had one each. That looked like the whole cause, and was mended. The run after it was the worst.
It played well until the power went. Then phones dialled again and again, the servers handled 45,000 to 65,000 packets a second and dropped some, and the crowd's machines were full. **It did not recover, even when the server was back.**
So a storm of dials can feed itself where packets and cores are short. How much of that is the crowd, whose phones share cores, is not known. [It was later reproduced on one machine, and mended there](storm-that-feeds-itself.md).

## 3. The race meeting

Two rooms of 16 edges, 150 s, a third of the fans on cellular, and 1.5 s behind the camera. Some radios die at 50 s, and one room is cut off for 30 s after the goal.

| Fans | The edges' threads | Wait p99, s | Of those struck | Quality | Edges' cores | For each fan | Promises |
|---|---|---|---|---|---|---|---|
| 2,000 at full rate, 3.4 Gbit/s | | **0.309** | **1.47** | 0.916 | 5.8 | 0.0029 | 5 broken, by one wait of 27 s and three segments |
| 50,000 at a sixteenth | One | Not judged | | | | | |
| The same, 3.3 Gbit/s | One | 51 | 58 | 0.634 | 21 | 0.0004 | 5 broken |
| The same | Three | 64 | | 0.638 | 32 | 0.0006 | 5 broken, and see below |

The first row's wait leaves out fans whom no radio could serve. With them it is 6.8 s. **So the answer is no**: the share that fits meets the quality, and misses both waits.

- The first run of 50,000 found that [the locator sent every rate to every edge](rates-to-senders.md), and that the judge was too slow for so many records. Both are mended.
- In the second the busiest controller took one core and 1 GB, and plans were at most 1.3 s apart. The edges and the crowd were what gave way.
- The third collapsed after the room was cut off, as the hall did. It had ten epochs, and the locator's process held 4.2 GB.
- These runs had a change by which a witness waited only once for a call. It weakened confirmation, and was reverted.

**The third run failed "a link's epoch never goes back" seven times**, all on the cellular link, in slots in which it was granted nothing. That link has several shards, and `record.Slots` gives their sum the newest epoch of those that wrote in that slot.
One worker of an edge was seconds behind another, so the sums took turns between two plans. No single shard was seen to go back. Neither the record nor the judge was changed: carrying the newest epoch forward would also hide a real step back. The judge [now follows each shard](bugs/n-check-30-shards-epochs.md).

**What limits the next doubling** is this network, and then the storm of dials. Thinned runs say nothing of the cost of a fan at full rate, and 18,000 seats have not been played well anywhere.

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
