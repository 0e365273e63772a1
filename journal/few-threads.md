# The edge's process: pages, records and threads

**The aim** was 0.30 cores for each Gbit/s in the full hall, from 0.58. **It is missed.** With these changes and [the link's visits](visits.md), short evenings of the full hall cost 0.47 and 0.53 on wires and 0.51 on Wi-Fi, on a host that withheld three or four cores.

## How it was measured

A virtual machine of 32 AMD EPYC cores, whose host was often busy: one build's cost moved by 15% between runs, and by 30% within an hour. So small gains come from two drills side by side, on three cores each,
or from the cipher's share of a profile, which is fixed work. Most rows are one run or one pair. Costs are the edge's own clock, for each Gbit/s sent.

The cores' idle time was to count interrupts too, but on this machine it at times came to less than the processes' own clocks. So the crowd and the runner stand in for work that only moves.

## What each change gained by itself

| Change | Hall | Gain |
|---|---|---|
| Huge pages | 600 seats, side by side | 0.421 to 0.389. It costs 25 to 50 MB |
| Records of our own | 750 seats, side by side, twice | 0.354 to 0.329, and 0.373 to 0.354, with no copy. One copy costs 1% more. A tenth less memory |
| Fewer workers | 1,125 seats on 30 radios, 16 threads, in turn | 0.497 to 0.389, of which half was a faster host. That was before the threshold fell to two fifths, and is nothing in a hall that needs all its workers |
| Answers renewed only for feeds with news | The same, 11 threads, by profile | From 5.7% of the edge to 3.4% |
| One beat for all workers | The same | Sleeping and waking, from 8.8% to 6.6% |
| A stock player's pieces in one system call | 150 players by parts, with the rows above, one run each | 253 to 302 players a core |
| No handshake with a caller that has hung up | A reset with the edges at 70% | A wait of 12 and 13 s, to 3.2 s |

All together, with the visits, on one edge. Each pair ran in turn on a busy host, once.

| | Before (`87df73d2`) | After (`e98ad36f`) | Cores in the busiest 2 s, with a goal | Wait p99, s |
|---|---|---|---|---|
| 1,350 seats | 0.539. `a861d372` took 0.494 | 0.396 | 1.44, 1.14 | 0.26, 0.41 |
| The same, 1 s behind the camera | 0.494 | 0.454 | 1.36, 1.22 | 0.58, 0.18 |
| 450 seats with 0.5% loss | 1.51 | 1.13 | 1.37, 1.19 | 0.33, 0.52 |
| 1,125 seats on radios (`988f7a9d`) | 0.580 | 0.474 | 1.53, 1.25 | 0.14, 0.23 |

The crowd's cost, which none of this touches, was a ninth lower in the first row's second run, so that much of the gain is the host's. With loss the runner took 0.17 more.
The longer waits are stalls just after a start, and came with phones that land at the feed's delay: the first row waited 0.086 s at `a1dcd778`. With the edges at 50% the wait was 0.28 and 0.43 s, against 1.2.

At `171a5eb4` the phones' landing had been mended, and the host was quieter. One run each, unless there are two figures:

| | Cost | Wait p99, s | `87df73d2`, in turn |
|---|---|---|---|
| 1,350 seats | 0.354, and 1.0 cores at the peak | 0.097 | 0.485, and 1.44; 0.109 s. Its crowd took 8% more |
| 1,125 seats on radios | 0.415 | 0.13 | |
| 0.5% loss | 0.99 | **0.49** | 0.33 s, above |
| Three edges, one killed at a goal | 0.527 | 0.17 | |
| Edges at 50% | | 0.28 | |
| A reset | | **1.25**, 0.35, at quality 0.73 and 0.77 | 1.10 s at 0.72 |
| A reset, with edges at 70% | | 0.97 | 2.1 s, earlier |

The longer wait under loss is not traced.

## The regression

`87df73d2` cost 9 to 18% more than `a861d372`, and huge pages are about 8 of that. They had been dropped as worth 2.5% at most. We did not find the rest, nor why match night had waited twice as long.

| Way to huge pages | Verdict |
|---|---|
| `MADV_COLLAPSE` every few seconds | It stopped the process for up to a second. |
| Advise the addresses before the heap grows into them | The gain, with no collapse. But this host takes 7.5 ms to provide a huge page, and whoever touched it first waited. |
| **The same, and a goroutine provides them 32 MB ahead** | Kept, for edges of 1 Gbit/s or more. |

## Records

`crypto/tls` shakes hands, and gives up its secrets through its key log. The sequence numbers come from opening all that it has sent and read since. If anything there is unusual, the connection stays with it.

| Option | Verdict |
|---|---|
| No copy at all (`e4bf8140`) | The cipher wants a record's type after its content, so each record ended before a byte of video with that value. The cipher then paid for the cache misses that the copy had. It was 1% cheaper than one copy, and its short records cost the crowd 9%. |
| **One copy, sealed in place** | Kept. |
| A cipher with VAES | Go has none, and we found no library for it without cgo. It would halve a tenth of the edge. |
| The kernel's TLS | This kernel has none, so it could not be tested. |

The tests use Go's client and OpenSSL's. Chromium's connections were seen to be taken over, so every test of the page uses these records.

## Workers

Links move by the time that their ticks take. The first rule woke another worker at three fifths, went by the last 0.2 s for every move, and passed on a worker's thrift with its links. In the full hall
one early hiccup then made all workers thrifty for good, and links moved 5 to 12 times a second. Now only waking is hasty, it comes at two fifths, and a woken worker starts afresh.

A plan used to wait for each worker's lock in turn, and once more for each link. Now all get it side by side. On Wi-Fi the longest gap between plans fell from 1.3 to 0.52 s, in one pair.
With records on, one plan in ten still holds the workers until the slowest has obeyed, since the edge's grants must be one line.

## What stands in the way

One edge of the full hall on wires, with visits, at 0.53. The shares overlap, since an interrupt counts for whatever it lands on.

| | Share | Could it go? |
|---|---|---|
| `sendto` | 26% | Half is the shaper and the phones' TCP |
| Timers' interrupts: pacing, the shaper, and the phones' TCP again | 16% | Not in this drill |
| The link's decisions | 15% | Some |
| Sealing, and its copy | 15% | Half, with VAES |
| Reading phones | 6% | With fewer reports |
| Sleeping and waking | 6% | With a longer tick |
| `TCP_INFO` and restarting BBR | 6% | With fewer polls |
| Supply, plans and batches | 8% | Little |

The kernel and the cipher alone are about 0.26 there. The same work is a quarter dearer in the full hall than in a small one, most likely since the cores then share caches and each other's pipelines.

`make throughput` on one core served 900 viewers at 1.7 Gbit/s, which is 2.6 for a busy core and not 5. 1,125 waited 0.28 s. The host was busy, and more cores were not run.

**A storm of handshakes** is still slow when the processor is short. A dial costs about 0.7 ms, of which the key exchange is a quarter, so 900 of them take over a second of all that the squeezed edges have.
Serving the newest first was not tried. On a second seed the host withheld a third of the cores, and both builds waited 17 s.
