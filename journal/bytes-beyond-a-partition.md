# Why no rule bounds the bytes of edges that cannot hear each other

This is why the manual states [N-link-1](bugs/n-link-1-guests-beside-the-sender.md) as a limit. It is about bytes. Grants are bounded in every case, which is the brief's promise 1.

## Assumptions

1. Two edges, E and S, can both send on one link of declared capacity C. The wire may carry more than C, since `kbps` is a setting and not a shaper.
2. A server acts only on its own state, clock and disk, and on the messages that it receives. It cannot tell a dead server from one whose messages are all lost.
3. A phone may reach only one of the two edges. An honest phone can be so placed, and a hostile one or a stock player can act so.
4. **Liveness** (promises 4 and 5). If an edge has video, and all the link's fans reach it and need at most C / 1.1 at the lowest rung, then from some time after the last fault they are all sent that rung. That holds with no controllers, and with any other server dead.

## Claim

No rule that meets 4 keeps the two edges' bytes under 1.25 C, over any length of time.

## Proof

Let F and G be two crowds that each need 0.9 C at the lowest rung. F reaches only E, and G only S. The cameras reach the origins on both sides. The three evenings are the same, with no fans, until time t.

| From t on | Servers | Who comes |
|---|---|---|
| A | All but E's are dead | F |
| B | E's is dead | G |
| X | None is dead, and no message passes between E's and the others | F and G |

By 4, E sends 0.9 C in A, and S sends 0.9 C in B. Let the wire carry 2 C, so that neither crowd's packets delay the other's. Then E receives in X exactly what it receives in A, and the other servers exactly what they receive in B.
By 2 each acts as it did there, so together they send 1.8 C, for as long as X lasts.

## What it does not show

- **If the wire carries only C,** each edge sees a slow wire, and sends less. The excess is then lost or queued, and never delivered.
- **Dropping any assumption gives a mend.** Each edge could own a fixed third of each link, which breaks 4: one dead server would cost a third of every link until an operator acts. Or every phone could be made to reach both sides and carry word, which only honest phones would do.
  Those do already: they look for the edge that has plans, and go the other way only with [a pass](bugs/T31-1-passes.md).
- **It covers no case in which a server has evidence that the other lives.** A one-way cut is such a case for about a second, since the sender still gets plans. That is N-link-18, and is not proven to be beyond mending.
- **A sender that loses its disk** while there are no plans forgets its passes. It is then in evening B, as far as it can tell. That is N-link-18 too.
- **Crowds that fit together at the lowest rung** are not covered. That is [N-link-13](bugs/n-link-13-higher-rungs-beside-a-lone-edge.md), and the same argument holds with promise 5's fairness in place of 4: in B the sender must fill the link with higher rungs.

`TestBothSidesOfAFullPartitionAreServedAndOnlyOneHasGrants` is evening X, and holds each side to the budget by itself. `TestWithNoControllersFansPlayOnAtWhicheverEdgesTheyReach` is A, with a crowd of 0.6 C.
