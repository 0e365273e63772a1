# The link as a pure state machine

**Problem.** The link's scheduler decides the wait, and was in no simulation. It lived behind one lock among its sockets:
the pump asked the kernel about a connection and encrypted for it in the middle of a decision, a missed segment started a
goroutine, and stock HLS encoded frames to itself and decoded the answers. The simulation put a FIFO in its place. So every
rule in it had been tuned on drills, and on a network with no delay and no loss.

**Now** `internal/core/link` takes events and the time, and returns work and a time to wake. Three things had to be turned
inside out.

| What the core needed | Options | Chosen, and why |
|---|---|---|
| The state of each connection, just before it sends | A callback for the core to call. Readings pushed to it on a timer | The core lists the paths that are due, and the caller reads them before `Advance`. It polls the same paths at the same times as before, and a timer would poll all 450 |
| The length of a frame on the wire, to count it as in flight | Waiting for the caller to report it | It works that out. The pump must know at once, to go on to the next path, and the next poll corrects any error |
| A segment, in the middle of a request | One machine that owns the cache too | The cache is a second pure machine (`segstore`), which the core reads through three methods. Pages and other links read it too, and should not wait for the pump's lock |

Work carries messages and not bytes. HLS takes the chunks as they are, and the simulation never copies video.

## Who does the work

| Option | |
|---|---|
| One goroutine owns the core, and readers send it events | A wake-up for every message. Not built: wake-ups were already [a large part of a link's CPU](cpu-cost.md) |
| Each caller carries out the work of its own event, outside the lock | Two callers can hold frames for one path, and write them in the wrong order |
| **The caller of an event does one round of work, unless another is doing so** | No wake-up as a rule, and one writer at a time. What comes up meanwhile goes to the timer's goroutine |

Encryption, system calls and records are now all outside the lock. They are still on one thread at a time, so one link
process carries no more than it did.

## What it costs

Three full houses of 900 seats side by side, with no delay, once:

| Link | Congestion control | Links, cores |
|---|---|---|
| `a857d0a` | Cubic, which its drill forced | 0.95 |
| The pure core | Cubic | 0.95 |
| The pure core | BBR, this machine's default | 1.10 |

So the core costs nothing, and BBR costs 16%, mostly within `sendto`. Match night at full size, in turns on another machine,
with each commit's own drill:

| | Links, cores: run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `a857d0a`, with Cubic | 11.63 | 11.73 | 11.98 |
| `4417fd4`, with BBR | 12.01 | 12.41 | 12.49 |

That machine was too small for either: both stalled for seconds, and the later one delivered less.

## What a review found

Our count of a frame's length was two bytes too high for short frames. Each poll took the difference for an acknowledgement,
so a phone that acknowledged nothing was never closed. The core's tests could not see it, since they took the core's own count for
the truth. The count is now a lower bound, and a test on a real socket holds it. A stock player that was waiting for capacity also earned a dial with each request.

## What changed in behaviour

- A request for a segment that cannot be had is refused at the first tick after a second, so up to 50 ms later.
- A stock player is reported for as each batch is made, and no longer on a timer of its own.
- A plan that arrives before the fence is logged as refused. It was dropped in silence.
