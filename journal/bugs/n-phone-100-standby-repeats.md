# N-phone-100: a change of encoder shows footage again

**Found by** a check of the promises, in all three runs. When a standby took over, live Go phones showed the last 0.4 to 2.8 s again, and when it handed back 0.8 to 4.2 s, and once 6 s. They were then about 4 s behind the camera for 15 s. It is open.

**Cause.** A viewing goes on at a key frame of the new take, which it picks by when parts arrived. The two takes' key frames do not line up, and statements carry no capture time.

**A mend** would decode the repeated parts without showing them. Only a tap can do that now, and it would need the browser's port and the players too.

**Test.** `TestAChangeOfEncoderShowsNothingTwice` shows up to 1.4 s, at a takeover. It does not show the 4 s.
