# N-phone-87: a seek loses its point if no link has heard of its take

**This is open.** Found by `make random`, seed 5766. v0.5.2 has it too.

**Cause.** The links that answer hear no origin, and state only the camera's last take. A seek to a take that is not the current one is given up after 0.5 s, and the phone cannot tell a newer take from one that has gone. It goes to the old take, and later to the new one, but not to its point.

Nothing was tried. A viewing that has shown nothing could return to its point when its take is stated.

**Test.** `TestBugASeekToATakeThatItsLinkHearsOfLateKeepsItsPoint` is expected to fail.
