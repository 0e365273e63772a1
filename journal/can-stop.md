# What a yes of `can-stop` rests on

Testers got six wrong yeses. The other link was deaf to phones, had `kbps: 0`, or had been renamed. Another controller had just exited. The other origin was cut off from the encoder, or from the edges.

All have one cause. The command read a status that was up to 3 s old, and said yes unless some node called itself unwell. A node that is cut off from those it serves feels well.

| Option | Outcome |
|---|---|
| A rule for each find | The next way to be deaf would again give a yes. |
| The controller dials each edge's public port | That is not the phones' way there, and a firewall may close it. |
| Solve a plan without the link | One phone with a weak second path would hold up every restart of a full house. |
| Always drain first | Proves the most, but only for edges and links, and one player that will not move blocks it. |
| **Whomever the node serves, its successors must have heard since the question** | Chosen. Silence, a cache or a wrong name can only give a no. |

Only the last was built. It takes about 1 s where the status took milliseconds, and up to 4 s when something is silent.

With few fans, another edge may have none, so nothing shows that it works. The answer is then no, with the advice to drain, which moves phones only if they can move. The playbook does that by itself.

An edge that reaches some subnets and not others still passes. So does a link whose fans reach no other, until it is drained.
