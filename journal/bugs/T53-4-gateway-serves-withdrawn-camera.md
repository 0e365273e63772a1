# T53-4: the gateway served a withdrawn camera's footage without end

Found by an independent tester. With the camera unplugged, a player got 14 s of it 30 s after the withdrawal.

**Cause.** The gateway asked about a take only once its viewing had stopped, and a camera's viewing never ends.

**Mend.** Each segment knows its takes. Unless parts of a take are still coming, the edges are asked first, and the answer is 404 if one calls it withdrawn and none has it. The playlist stands, since a player quits without one.

**Cost.** A request to each edge for such a segment, and up to 0.5 s. While no edge answers, what the gateway holds is served.

**T57-3.** The first mend took any 404 for a withdrawal. Another tester restarted the origins and the encoder together, and a player jumped by 4 to 12 s. The edge now says which it is, in a header. It cannot tell for a camera that has ever been withdrawn, and then says withdrawn.

**Asking again.** A reading found that it asked at every request, so footage that it had refused came back once no edge answered. It now keeps that answer until more of the take comes. It keeps no other, which would delay a withdrawal.

**Tests.** `TestTheGatewayServesNoWithdrawnCamera`, `TestTheGatewayRemembersThatACameraWasWithdrawn`.
