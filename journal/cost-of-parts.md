# What a link and the crowd could still save

**The problem.** On match night a link took 0.82 of `v0.2.1`'s processor time for each Gbit/s, against an aim of 0.6, and 124 MB against 120. The
whole drill kept 32 cores 67% busy, against 60%.

**How it was measured.** One build's cost moves by 20% from minute to minute on a shared machine. Two halls of 900 seats on 6 links, side by side on the
same 8 cores for 30 s, agree to 0.1%. So each figure is one such pair, unless it says two.

## The link

| Option | Saves | Kept |
|---|---|---|
| **The origins' news has a fingerprint of each signed header**, and a link checks a signature only where it has no fingerprint | 4% | Yes |
| A faster library for Ed25519: 34 µs with `curve25519-voi`, 50 with `circl`, and 51 with Go's | 1.5%, by arithmetic | No |
| Video goes to a relay's TLS where it lies | Under 1%, by `perf` | Yes |
| Every record of a frame is full but the last | Nothing here, but see the crowd | Yes |
| `cache_mb` 48 and not 52, and 4 MB less room for garbage | 8 MB (two pairs) | Yes |
| No polls and no restart of BBR for a status that goes alone, which a quarter of all writes are | 1.5% (two pairs) | No. With 2% loss the simulated quality fell from 0.800 to 0.795, over eight seeds. |
| A `timerfd` for the tick, so that the process wakes once for it and not twice | 0.4% | No |
| Half of the heap in huge pages | 2.5% | No. It took 8 MB more. |
| A tick of 8 ms | 7% | No. It adds 2 ms to every tap, on average. |
| Checking only a sample of signatures | | Not built. A link's check is the only one that a stock player gets. |

A fingerprint covers the key too, so one that a retired key made opens nothing. The bytes are still hashed against the header.

**The aim of 0.6 is missed.** What was kept saves 3 to 4.4% on a small match night (two pairs). **We guessed wrongly** that waking, or the scans of each tick, hid a
large cost. This is where the time goes now, in a quarter of the hall:

| | |
|---|---|
| `sendto`, of which 3 points are the kernel zeroing pages, and 14 the shaper and the phones' TCP | 23% |
| The kernel's timers, which are the shaper's and TCP's pace | 6% |
| TLS: 9 points to encrypt, and 6 for its two copies | 17% |
| Fetching, hashing and relaying parts | 13% |
| The core's decisions | 8% |
| Finding and reading phones' messages | 7% |
| `TCP_INFO`, and choosing whom to ask | 6% |
| Sleeping and waking | 7% |

The first three rows go by the byte and by the packet, and `v0.2.1` paid them too. To reach 0.6 would take half of all the rest.

## The crowd

| Option | Saves | Kept |
|---|---|---|
| **Viewers in one process compare a part with a copy that one of them has hashed** | 16% | Yes |
| **A reader wakes once for a frame**, and not for each TLS record | 11% (two pairs) | Yes |

The comparison refuses exactly what the hash would. A phone that is alone in its process keeps no copies. One segment in 16 is still hashed afresh for the record, and
every segment of a phone that reaches a corrupt link.

The client can use only whole frames, so to hold a frame's first records back until its last makes nothing sooner, and nothing later but the one frame in
16,384 that ends with a full record. The baseline's players use bytes as they come, and so still get each record.

## Many feeds

With 30 cameras and 100 clips a link fetches about as much as it sends. On 8 links it took 1.17 cores for each Gbit/s, which was 2.4 times a full house's.
Signatures were 17% of that, and collecting garbage 10%. The aims were 1.75 times, and 200 MB. These are of 900 seats on 9 links for 45 s:

| | Cores for each Gbit/s | Largest link, MB |
|---|---|---|
| Fingerprints, and room for garbage that follows how fast it is made. The machine was full | 0.80 | 152 |
| And `cache_mb` at 96. The machine was full | 0.63 | 203 |
| **`cache_mb` at 80, of which a link with few feeds uses 48**. The machine was full | 0.68 | 184 |
| The same, twice, in turn with the next row | 0.744 and 0.750 | 178 and 176 |
| A full house on 9 links | 0.495 and 0.449 | 108 and 109 |

That is 1.50 and 1.67 times. Hashing is now the largest part of fetching. Not to hash what comes straight from an origin would save up to half of that, and was not built.

An origin took 2,578 MB there, since its limits counted neither garbage nor what was on its way in. It now tells Go's collector of a limit, `window_mb` and 960 MiB,
and took at most 2,103 MB, where `window_mb` and 1 GiB make 2,147. One run on a full machine reached 2,258 MB: the limit gives way if the video alone comes near it.
