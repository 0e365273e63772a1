# N-link-2: a run of other traffic on a radio that is nearly full at the lowest rung

Promise 5 goes by the time that other traffic leaves on average. Where it takes a third on average, it takes half for 5 to 10 s now and then. If the lowest rung for all needs
most of the mean, there is then no rung left to give up, and 2.5 s of buffer is too little. The weakest phones wait first, since a radio gives them only equal turns.

A wider window borrows more time from the other traffic, and starves those phones. [The figures](../floors-on-radios.md). Not tried: a longer live delay for fans who are already watching on such a radio.

[Serving the weakest early](../turns-on-radios.md), and having them wait alone when nothing else fits, made it rarer.

Test: `TestFansOutlastARunOfOtherTrafficOnARadioThatIsNearlyFullAtTheLowestRung`.
