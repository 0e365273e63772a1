# The walk test

**The problem.** A buyer declared 800 radios that did not exist, and the status called them up. No real phone has been tried, so a venue needs the means to try its own.

**Where results go.** Phones reach only edges, and results must outlast any one server.

| Option | |
|---|---|
| The controllers' register | Every call of the console reads all of it, and 2,500 radios would add 250 kB. Edges have no call that writes it. |
| In the phones' reports | A change of the protocol, and bytes in every report, for ten people a year. |
| On the edges' disks, with the console asking each | Controllers need not reach an edge's port, and nothing would restore a lost disk. |
| **On the origins, beside the log of actions** | Edges and consoles both reach them already. |

That log was written to both origins and never copied. So both are now books (`origin/logbook`): sets of lines that only grow, which each origin reads from the other's last offset once a second.
A set needs no order, no leader and no repair but that. An offset holds only for one life of the other origin, whose disk may have changed since.
The console now also waits up to 0.3 s for an action to be on one disk. Before, a controller that died just after its answer took the line with it.

**Heard is not stored.** A line for each radio and day would be 40 MB a year in a stadium, and one line for ever would tick off a radio that died last month. Edges note the names in the locator's news, and repeat them to the origins each minute.
Names that the venue file lacks are shown too, since a wrong alias is the likeliest fault.

**Who may tick.** With open doors any fan could otherwise fail a stand. So it takes a claim in the ticket, which an edge's own tickets cannot carry. The figures are the phone's word, and the verdict is made in Go, once.

**The page is a bundle of its own**, on the fan page's player, so it measures what a fan would get. It waits 1.5 s after a roam before it taps, so that the roam is not charged to the new radio.

**Tried** in Chromium on real nodes, with a test in the locator's place: two radios, the second with the page's edge and an origin killed; then that origin restored from the other. Not on a real phone or radio.
