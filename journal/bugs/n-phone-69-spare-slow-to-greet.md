# N-phone-69: a spare that is slow to greet is never taken

**Mended.** [Spares are now held, and not swapped](../spares.md), and its test passes unmarked. The rest is from while it was open.

## How it showed

In the review of [N-phone-66](n-phone-66-far-spare.md), in virtual time. A phone reached four dead links, and a fifth that answered TCP at once and took 2.5 s over its other handshakes. It played nothing in 30 s.
With three dead links it plays. By reading, a browser fares the same at a round trip of about 0.5 s, since it cannot see TCP answer.

## Cause

A path has 8 s to be greeted, but since [N-phone-61](n-phone-61-trials-of-a-dead-link.md)'s mend a candidate has 2 s, unless TCP was slow to answer. Each trial begins the handshakes again.

## What was tried

Giving 4 s to every candidate that TCP has answered, and to all in a browser, passes this test and the others of spares. But it only moves the bound, and doubles the time that a hung link keeps the next spare waiting.
By reading, two hung spares with good signals would then take turns for ever, since each promises as much again after 4 s. The change was not swept, and not taken.
Lengthening only the trials that follow one which ran out during its handshakes has not been tried.

## Cost

Only a phone that reaches over four links has spares. It stays with the four that it holds, however weak they are.

## Tests

`TestASpareThatIsSlowToGreetIsTaken` is marked. `TestALinkThatIsSlowToGreetIsUsed` has the same link among four.
