# T9-3: `init` took files that it misread, or that no node could run

Found by a tester.

**Cause.** Ports were checked one node at a time, though nodes now share servers. Hosts were not checked. A source could end at a `#`, and a name could lose a word to `&`.

**Mend.** Ports are claimed by machine, which is the host of a node's `address`. A host must be a name or an IP address that can be dialled. Both misreadings are refused, as is a
`doors.address` that implies port 443 when no edge is there. A port that is written out is trusted, since it may be forwarded. Nodes make none of these checks, so none stops at an upgrade.

An authority from before there was a seal key now gets an error that names `--new-seal-key`. Making the key unasked would hide the loss of one.

**Test.** `TestWhatWouldBeMisreadIsRefusedWithItsKeyAndCause`.
