# N-phone-87: a seek lost its point if no link had heard of its take

Found by `make random`, seed 5766. v0.5.2 has it too.

**Cause.** The links that answer hear no origin, and state only the camera's last take. A seek to a take that is not the current one was given up after 0.5 s, and the phone cannot tell a newer take from one that has gone. It went to the old take, and later to the new one, but not to its point.

**Fix.** A seek that has shown nothing is given up only for a take that is being filmed, or for a replay. It keeps asking for its own meanwhile.

**Cost.** A seek to a take that has gone shows nothing until its camera is on the air again.

**Tests.** `TestASeekToATakeThatItsLinkHearsOfLateKeepsItsPoint`, and `TestASeekToATakeThatHasGoneWaitsOnlyForItsCamera` for the way out. Random use passes on seeds 5000 to 6999.
About one of those seeds in 100 had been failing for another reason: it seeks some 10 s ahead of a camera, and [such a seek waits](T53-11-change-to-a-slower-camera.md). The test now allows until 2 s after the point is filmed, and requires that point.
