# N-link-3: a segment two rungs under fair beside other traffic

When other traffic runs high for seconds and buffers are about to run dry, a radio has phones go under their floors, since a stall is worse. It happens soonest to a weak phone on an empty radio.
Its fair share may be a third of all time, and beside two bursts of other traffic it gets less.

Never going under the floors broke as many evenings, with more stalls. [The figures](../floors-on-radios.md).

Test: `TestBugAWeakPhoneOnAnEmptyRadioStaysFairBesideOtherTraffic`.
