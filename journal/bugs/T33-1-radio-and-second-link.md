# T33-1: a phone on a radio is never granted its second link

**This is open, and nothing has been tried.** Found by an independent record of clients. Apps on a radio that also reached an idle wire played rung 1 where 3 was fair.

**Cause.** Radios and wires are solved apart. `overWiFi` passes a viewer on only if its radio gives it no rung, or is drained. The judge's optimum makes the same assumption (`cellsAt`), so no simulation shows it.

**A design.** Make every such viewer a lodger (`drains.go`), so that it takes nobody's place on a wire. Keep it there once its base on the wires exceeds its rung on the radio, and leave it out of the radio's next plan.
One that loses on the wires must also be left out there, or it lowers the others for nothing. That needs a memory of each viewer's side, and a rule for trying the other again.

**Test.** `TestBugAPhoneOnARadioIsGrantedItsIdleSecondLink` is expected to fail.
