# T53-3: a second encoder put the gateway's numbers ahead, so they went back at its restart

Found by an independent tester, in 2 handovers of 5.

**Cause.** The viewer left one take within a seq and began the next at the same seq, of which the gateway made two segments.

**Mend.** A seq whose number has been given is left out. One that is over three back is not, since no origin has shifted that take.

**Cost.** The rest of that seq is lost, where its start used to be shown twice.

**Test.** `TestASecondEncoderPutsTheGatewaysNumbersNoFurther`.
