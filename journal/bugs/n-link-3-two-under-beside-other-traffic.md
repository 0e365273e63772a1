# N-link-3: a segment two rungs under fair beside other traffic

When other traffic runs high for seconds and fans would stall for over half a second, a radio has phones go under their floors. It happens soonest to a weak phone on an empty radio.
Its fair share may be a third of all time, and beside two bursts of other traffic it gets less.

Never going under the floors broke as many evenings, with more stalls. [The figures](../floors-on-radios.md). [Other causes](../turns-on-radios.md) have since been mended, which left under half as many such segments.

Test: `TestAWeakPhoneOnAnEmptyRadioStaysFairBesideOtherTraffic`.
