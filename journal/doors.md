# The doors

A fan with no ticket could not get in, and all who opened one address used the same three links.

## Who signs

| Option | |
|---|---|
| Edges hold the ticket key and the seal key | A stolen edge could pose as any fan, and seal any report. |
| Controllers sign, and edges ask them | Nobody gets in without a controller, and the edge sees the secret anyway. |
| Each edge signs under its certificate, for its own range of viewers, with its own seal key | Chosen, and the only one built. A ticket is about 1 kB longer. |

A plain JWT of the venue's ticketing is not exchanged at the door. An edge that could do that could make tickets in a closed venue. So JWKS only brings keys.

Revocations are one record of the register that keeps drains. One ends a subject's tickets up to its time, since subjects such as seats are used again.

## The rush

`BenchmarkRushAtTheDoors` makes a browser's requests, with real handshakes, in Go. It is on loopback, and runs no script or decoder. Fans and all nodes shared three cores.

| Fans in 30 s | Behind the router | They then | Median, s | p99, s | Edges' core-seconds |
|---|---|---|---|---|---|
| 3,000, with the old allowance | Half | Leave | 599 were refused | | 18 |
| 2,250 | Half | Leave | 0.013 | 0.044 | 18 |
| 4,500 | Half | Leave | 0.018 | 0.088 | 29 |
| 4,500 | All | Leave | 0.020 | 0.110 | 27 |
| 1,500 | Half | Watch | 0.015 | 0.084 | 21 |
| 9,000 | Half or all | Either | Most failed, in every run | | 54 to 105 |

The last row is short of processor time: the fans' process was held up for half of each run or so. By the others, the full rush needs about 5 cores, and as many again to go on watching.
A fan costs an edge about 5 ms, two fifths of it in five handshakes. HTTP/2 would save two of those.

The router was refused because a browser opens connections that it never uses. Nothing gave those dials back, and the allowance for them was 5 a second on a link of any size. It now grows with the link, and each ticket gives one back.
A browser also keeps its connections for a minute, which for a whole house is more than 20,000 files. An edge now closes them after each answer once they take half of its files.

## Closing the doors

A tester found that closing them only suspended their tickets. `init` now dates each closing in the nodes' files, and a ticket carries the date that its edge knew. No two clocks are compared.

## A flood of newcomers

`TestAFloodOfTicketsIsBoundedAndPushesNobodyOff` puts 64 newcomers on a link with room for 19. Until the plan had turned them away they were all overdue, and so ahead of the four who were watching.
Those stalled for 0.41 to 1.49 s in nine runs. Now viewers with no grant who are a part's time behind give way to granted ones who are about to run dry, and the stall is 0.19 to 0.30 s in six.
To put all granted viewers first would delay those who tap from cold at a goal. Two simulated evenings, one on Wi-Fi and one with faults, have the same waits and quality as before.
A viewer is a newcomer only for a grant's life. With no such limit, a fan who was waiting for room never started on one of 200 simulated networks.

## The exact rules

[The manual](../docs/doors.md#when-an-edge-cannot-tell) says what to rely on. These are the cases behind it, as of v0.6.0.

| The edge | Holds | Until |
|---|---|---|
| Has just started, or stood still for over 1.5 s | All tickets | It has heard the controllers that it can reach, for 3.6 s at most |
| Cannot read its saved revocations, or finds them damaged | All tickets | The disk or a controller gives them |
| Has just started, or stood still for a minute | Tickets that rest on `jwks` | The URL answers or fails, for 10 s at most |
| Has never had an answer from the present `jwks` | Tickets of unknown keys | It has |
