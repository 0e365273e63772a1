# N-phone-66: a spare with a round trip of half a second or more was never taken

## How it showed

An independent review of [N-phone-61](n-phone-61-trials-of-a-dead-link.md)'s mend found it. Two fans reached five links, of which the first four were dead. With a round trip of 0.5 to 0.8 s to the fifth they played nothing in 50 s.
Before that mend they played 46 to 50 segments. Beside four weak paths they stayed at the lowest rung.

## Cause

A candidate had 2 s. Its first three dials wait 0.25 s each for TCP, so a far link answers only the fourth, and three round trips of handshakes follow. Each trial began again from the first dial.

## Fix

A candidate whose link answers only the fourth dial, or a later one, has 4 s. The fans now play 46 to 50 segments at round trips of 0.5 to 0.9 s.

## Cost

Such a trial keeps the next spare waiting for up to 2 s more. A link that is dead, or that answers an earlier dial, has 2 s as before, however slow its handshakes are. So has every link in a browser, which cannot see TCP answer.
At a round trip of 1.2 s a spare is still not taken, and was of next to no use before either (see [N-check-9](n-check-9-very-far-paths.md)).

## Tests

`TestAFarSpareIsTaken`.

## Attacked

An independent review found that the vectors passed with the mend taken out of the TypeScript phone. They now have six evenings with far links, which fail without it, and on which the two phones agree.
What the mend leaves is [N-phone-69](n-phone-69-spare-slow-to-greet.md).
