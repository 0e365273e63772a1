# X2: a rush for the page failed on an idle link

The review of v0.4.0 found it. Pages had 5% of the wire however idle it was. Each was also taken from its address's allowance, and a connection that had to wait 5 s for that was closed. Nothing logged or counted this.

## Measured

1,500 fans come evenly in 10 s. Each opens one TLS connection, and loads the page, its script and both lists. One link with no video and a Python client shared three cores of a busy machine, over loopback. Each row is one run.

| Wire | Fans come from | Version | Got the page | Median, s | Longest, s | Cut off | 503 |
|---|---|---|---|---|---|---|---|
| 300 Mbit/s | Their own addresses | v0.4.0 | 1,330 | 27.3 | 27.9 | 170 | 0 |
| | | Now | 1,500 | 0.015 | 0.084 | 0 | 0 |
| | One address | v0.4.0 | 103 | 20.7 | 25.9 | 1,397 | 0 |
| | | Now | 1,500 | 0.017 | 0.059 | 0 | 0 |
| 17 Mbit/s | Their own addresses | Refusing only after 5 s | 456 | 9.9 | 10.7 | 910 | 134 |
| | | Now | 562 | 7.0 | 7.9 | 0 | 938 |
| | One address | Refusing only after 5 s | 527 | 10.8 | 12.1 | 908 | 65 |
| | | Now | 561 | 6.9 | 7.9 | 0 | 939 |

An idle wire of 17 Mbit/s gives pages what a full one of 300 does. This client does not ask again after a 503. A browser does, by the `Refresh` header.
A rush beside video was tested only in virtual time.

## The design

- **The rate follows the link's own writes**, every 12 ms (`pageAllowance`). Once a slot would leave pages at full rate for half a second of a goal's taps.
- **Only the first in line holds a reservation.** With all waiting in one `rate.Limiter`, a thousand would keep turns that were promised while the wire was idle.
- **Idle bytes are not told to the meter.** As overhead they would lower what the plan may book, which leaves more idle for pages, and so a scraper would push video down. Bytes at the floor are overhead, as before.
- **A crowd is refused at the page, and not at its script**, for which no browser asks again.
- **A visit gives its dial back**, up to a fifth of the link's handshakes. A larger allowance for every address would also serve those that connect and ask for nothing.

The wrong guess was that a time limit alone refuses cleanly. The waiters filled the lobby first, and it closed 910 of them. So a page is also refused at once when waiters have half of the lobby.

## What it costs

Nothing tells a crowd behind one router from one scraper. So one address can now take the whole floor of a full link, 5%, where it had 168 kB/s. Many addresses always could.
A flood of connections is still closed with no 503, since that answer would cost the handshake which the limit is there to save. It is counted.

The tests are in `internal/edge/site_test.go`.
