# The locator's sources

Real hostapd under qemu showed that a Start has no address, that the old access point sends no Stop and goes on with updates, and that an 802.11r roam has no accounting.
So the newest packet cannot decide. Each source dates a fact by when it began, rounded towards the past, on the locator's clock, and keeps that date. The one that began last stands.

Then telling twice is harmless, so there is no election and no backlog: after a failure, or when an edge's `life` changes, the locator sends its whole table.
It saves the table every 10 s, since accounting may be silent for minutes. No other design was built.

`layeh.com/radius` reads the packets. It has had no release since 2023. hostapd's five commands are sent directly. Its UDP form has met only a mock, and Kea's files only samples written by hand.
`make hwsim` runs the rest against hostapd 2.10 and dnsmasq.

In its first whole run a phone played through two 802.11r roams with no stall, and its grant had moved within about 4 s of each. The RADIUS half failed before
any roam: no link had a grant, not even `unlocated`. The host was so busy that the guest's test was held up for half of the time. The cause is not proven.
A run made to get the nodes' logs did not repeat it: the RADIUS half played through both roams, also in about 4 s each. That run was stopped there.
A later run passed whole, on three cores. The grant had moved 3.6 and 3.9 s after the roams by RADIUS, and 3.0 and 2.4 s after those by hostapd.

## Passing on changes

To answer another edge, a table went through all its facts, and workers waited for it. With 100,000 phones that took 9.6 ms, and five peers ask twice a second.
It now keeps its changes in order, and gives them a page at a time. A hundred roams and the answer together take 0.2 ms (`BenchmarkAfter`).

An edge that had restarted first asked another for its whole table in one call. On busy cores, under the race detector, it never learnt a stadium's in a minute. By reading, each call timed out and began again from nothing.
An answer now has at most about 33,000 changes, so each call keeps its progress.
