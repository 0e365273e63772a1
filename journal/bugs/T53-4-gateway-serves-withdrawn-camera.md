# T53-4: the gateway served a withdrawn camera's footage without end

Found by an independent tester. With the camera unplugged, a player got 14 s of it 30 s after the withdrawal.

**Cause.** The gateway asked about a take only once its viewing had stopped, and a camera's viewing never ends.

**Mend.** Each segment knows its takes. Unless parts of a take are still coming, the edges are asked first, and the answer is 404 if one denies it and none has it. The playlist stands, since a player quits without one.

**Cost.** A request to each edge for such a segment, and up to 0.5 s. Footage that the origins have lost is refused too. While no edge answers, what the gateway holds is served.

**Test.** `TestBugTheGatewayServesNoWithdrawnCamera`.
