# T27-3: a camera that has left the venue file stays listed

A tester found this.

An origin never forgets a camera's current take (`forgettable`), and copies it back from its peer after a restart. So fans are offered the camera as off the air, and the status warns of it, until it is withdrawn.

Encoders may also send feeds that the venue file never named, and one of those that fails should be warned of. A mend must tell the two apart, also on an origin whose venue file is old. None has been tried.

## The mend

The origins let its last take expire a window after it has left their venue file, so it leaves the fans' list too. An origin that has restarted since cannot tell it from another encoder's feed, and waits 12 hours.
