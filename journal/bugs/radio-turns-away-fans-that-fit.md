# A radio turned away fans whom it could carry

A plan from cold for 100,000 viewers on radios gave nothing to 57 whose fair rung was the lowest.

**Cause.** A newcomer could be kept out of the radio's reserve if it needed more than the room divided by the number of phones. But strong phones need far less than that for their lowest rung, and what they leave belongs to the others. So the rule also hit radios on which everybody fitted.

**Fix.** The equal share is now the max-min one (`radio.equalShare`), for the reserve and for the order of admission. It is the whole room if all fit.

**Cost.** A radio whose lowest rungs take 94 to 100% of its time is now filled, where a few used to wait. On 24 new random Wi-Fi evenings (seeds 9001 to 9024), 23 measured the same as before. In one, long stalls went from 4 to 6. Six broke promise 5, before and after.
The plan's quality went from 0.9927 to 0.9934, and nobody is left out on three seeds.

**Test.** `TestARadioTurnsAwayNobodyWhomAnEqualShareCarries`.
