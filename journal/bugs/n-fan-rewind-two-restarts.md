# N-fan-rewind: a fan who rewound past two restarts skipped the take between them

Left over from [T45-2](T45-2-replaced-take-ends-now.md), which an independent tester found.

**Cause.** At a take's end the phone went to the current one. It plays only what an origin has signed, and links sent no statement of any other.

**Mend.** A link sends a rewound phone the statement of the next take too, in turns with the current one's, so the format is the same. The phone goes on in the take that ended next. If that gives no picture for 0.5 s, it goes further.

**Cost.** Two statements in each status, only for fans who are two takes back or more.

**Test.** `TestAFanWhoRewindsPastSeveralRestartsPlaysEveryTake`. The vectors hold the port to it.
