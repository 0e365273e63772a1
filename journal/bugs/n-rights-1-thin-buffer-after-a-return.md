# N-rights-1: fans who waited for a camera keep a thin buffer

Found in `make up`, whose headline went from 1.9 s behind the camera to 0.8 s when a blackout was lifted.

**Cause.** A phone that waits plays a new take's first part as soon as it has it. The take has nothing older, and only a stall or a new tap moves the phone further back.

On real processes six Go phones were 2.0 to 2.1 s behind the camera. After a lift, a withdrawal, or an encoder that was away for 6 s, they were 0.8 s behind, and still were 28 s later. An edge that then hung cost none of them over 0.01 s, on loopback. The cost on radios was not measured.

**Mend.** A viewing that is ahead of its schedule [plays a tenth slower](../on-schedule.md), and is back at 2.5 s after about 20 s. To hold the first picture instead would add up to 1.7 s to a wait that has already lasted seconds.

`TestAFanWhoWaitedForACameraReturnsToTheVenuesDelay` guards it.
