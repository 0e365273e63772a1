# T33-1: a phone on a radio is never granted its second link

Found by an independent record of clients. Apps on a radio that also reached an idle wire played rung 1 where 3 was fair.

**Cause.** Radios and wires are solved apart. `overWiFi` passes a viewer on only if its radio gives it no rung, or is drained. The judge's optimum makes the same assumption (`cellsAt`), so no simulation shows it.

**Fix.** Such a viewer is planned on one side, which the last plan shows. It changes only if an equal share of the other side, or all that is unbooked there, carries a higher rung (`solver/sides.go`).
At the lowest rung on both, it returns to the radio. At first it stayed, and an independent test (T51-2) had it keep fans off the wire. `TestAppsReturnToTheirRadioWhenTheWireFills`
A trial on both sides was rejected, since the side that loses would have lowered others for nothing.

**Cost.** One more pass over the reports, in venues with both radios and wires. No grant is split between a radio and a wire, so such a viewer gets at least half of what both together could give it.

**Tests.** `TestAPhoneOnARadioIsGrantedItsIdleSecondLink`, `TestPhonesThatAllReachARadioAndAWireSettleOnBoth`.
