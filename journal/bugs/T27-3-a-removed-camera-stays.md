# T27-3: a camera that has left the venue file stays listed

A tester found this. It is open.

An origin never forgets a camera's current take (`forgettable`), and copies it back from its peer after a restart. So fans are offered the camera as off the air, and the status warns of it, until it is withdrawn.

Encoders may also send feeds that the venue file never named, and one of those that fails should be warned of. A mend must tell the two apart, also on an origin whose venue file is old. None has been tried.
