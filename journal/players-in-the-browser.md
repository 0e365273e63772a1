# The viewer in a browser

## Who decides: hls.js or the viewer

hls.js pulls: it picks a level and a segment, and asks a loader. Our viewer pushes: it picks the segment, the rung and
the moment, and may start again lower half-way.

| Option | Outcome |
|---|---|
| All rungs as levels, with our own `abrController` and `fLoader` | Not built. In the trial before this project it sometimes fetched a segment at two bitrates, and a loader cannot answer with another rung than was asked for. |
| Media Source without hls.js | Not built: venues have hls.js already, with its care for each browser's faults. |
| **One level, whose playlist lists only what has arrived** | Kept. A change of rung is an `EXT-X-MAP`. The loader holds a reload until there is a new segment. |

The fear was that a playlist in between would cost time. A timeline of six taps says that it does not: the click comes
at 9 to 15 ms, the last piece at 82 to 121, the segment is appended 5 to 22 ms after that, and the first frame shows at
105 to 175. The wait is the first segment's, whose rung is chosen to take up to 70 ms.

The same timeline showed a wrong guess. At a tap we fetched the init segments of rung 0 and of the granted rung, and
the first segment was of neither, so its init segment came 2 to 17 ms after it. It is now fetched when the rung is chosen.
The median of 30 taps went from 182 to 129 ms, but the machine was also less busy, so that is not all this change.

## Keeping two languages in step

Committed vectors would go stale at every tuning of the Go logic, and an hour of evenings is 43 MB. So `npm test` makes
them afresh (`web/vectors`) and replays them, in about 5 s. They reached 98.9% of the statements of the first
`internal/core/phone`. Times are whole nanoseconds and divisions truncate as Go's do, so the comparison is exact: every byte
sent, every wake-up. Its first run caught a manifest read at the wrong offset of a shared buffer.

Compiling the Go to WebAssembly would have needed no port, but its runtime alone is several times the 63 KB of the
library, and a full house loads it over the links. We did not try it. WebCrypto was left too: it needs HTTPS, and would
make every check asynchronous, and so the logic different.

## Certificates under `make up`

A page opens WebSockets to three links. A browser offers no way past a bad certificate for a WebSocket, and a phone
cannot reach a network namespace. Asking a newcomer to install a root, or to click through a warning for each port, is
the worst first minute that we could think of. So `kestrel up` has a door: one plain HTTP port with each link under a
path, and TLS from there. The tests go round the door, with the browser's own TLS to each link, so that the real way
in is what is tested.
