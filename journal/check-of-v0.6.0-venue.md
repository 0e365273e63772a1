# Check of v0.6.0: the walk test, the planner and the club's app

By a tester who wrote none of it, from the manual, on real processes that shared two cores, in Chromium and ffmpeg.

## What broke

| | |
|---|---|
| **The gateway's `?back=` to before a ticket's time** | The player got 503 for a camera that was open, until the ticket ended. Edges neither send such footage nor say why. The gateway now reads its own ticket, and starts at the first segment that is open. |
| **`?back=` after an encoder's restart** | A rewind of 15 s went back 2 s, to the new take's start. It now goes by capture times into the take before, as the fan page does. |
| The test of rates and roams | It could read the second edge before the roam had reached it. With one call in seven held up for 40 ms it failed 20 times in 80, and now in none. It still fails if a roam is taken for a new rate. |
| The fan page, rewound to before a ticket's time | **Not mended, and has no test.** It says "Loading…" until the fan presses Live, or the window has moved on. No footage leaks. The manual says so. |
| `?back=10` a second time, after a blackout has made it live | **Not mended.** The gateway takes it for a reload, and stays live. The manual says so. |

`TestARewindCrossesTakesAndKeepsToTheTicket`, `TestAHolderCanReadWhatItsTicketOpens`

## What held

| Promise | Tried |
|---|---|
| No footage from a blackout, or outside a ticket's feeds and times | Apps that were rewound before, during and after a blackout, each picture held against when it was filmed. A restricted camera gives 404, and has no tracks. |
| A rewound app plays on | Through an encoder's restart, where it waits out the gap, and a killed edge. A second sound stays in step. Bad values of `back` get 400. |
| The walk test | A blackout during a test voids it, and it is repeated after the lift. A killed edge fails no link. A walker's name with markup stays text. Expired, forged and walk-in tickets save nothing. |
| Thumbnails | The fan page shows them with closed and open doors, and with open ones after its edge was killed. With no ticket they get 403 and 200. The console has none. |
| The log of actions | An origin that hung through three actions had them within 4 s of waking. |
| The planner | From no fans to two million (1.6 s), stands that share a radio, radios with no free time, and mistyped stands, each of which is named. |
| The npm package | Both examples build from the tarball outside the checkout, with React from the registry. |

Not tried: a large crowd, a partition, a real phone, radio or WebView, and the Java binding.

## Read, and not broken

- [Rates to senders](rates-to-senders.md): the locator's repeat after a restart has no rates, so it is never filtered.
- `keepingUp`: a witness that misses one plan is not waited for at the next, even if it is well again. With another hung, that one plan may leave before a quorum has it.
- `WithdrawUnsure`: replays that were retitled or offered, and never held, can still be withdrawn by a short name while an origin hangs.

## Changed tests

None was weakened. The test of renewal counts `#EXTINF` in place of `.ts`, since playlists now list parts too. That of the venue file checks `stands` in its comments, as it does `rooms`. Those of the log of actions and the Java binding check more.

The tests of the walk and the package passed four times each, two at once on two cores. That of the app's rewind passed 16 times, four at once.
