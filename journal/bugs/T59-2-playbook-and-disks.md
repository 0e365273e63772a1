# T59-1, -2, -4, -5. The playbook deleted disks, or left them behind

**Found by** an independent test of the operator's tools, with the real playbook.

**How it showed.**
- T59-4: after the manual's "On one machine", an install deleted every replay and record in `hall/*/data`, and then failed.
- T59-2: one trial of an HLS camera left a file in `hall/encoder/data`. Every later start of a camera failed on it, and with `stop_all` the whole venue stayed stopped.
- T59-5: with `stop_all`, a venue's only origin moved to an empty disk, and the run succeeded.
- T59-1: while a camera still ran the last version, a controller's move was refused with the advice to stop the whole venue.

**Cause.** The playbook took every file in a node's `data` for the mark of a new venue. It also took `stop_all` to mean that the operator had carried the disks across, and never looked.

**Mend.** It touches only a folder that holds the mark and nothing else. It refuses to start a controller or an origin empty while its disk is on the operator's machine and no other of its role serves.
The checks of a moving node's old machine now hold for both roles, and with `stop_all` too. A camera that is restarted in the same run no longer holds up a move, and the message says so.
An independent test of that (T63-3) removed one origin and moved the other in one run, and so left every replay behind: the controllers still counted on the first. A running node now moves only if another of its role serves where the new file has it.

**Cost.** A controller that is stopped must be disabled on its old machine before it moves, as an origin must.

`TestThePlaybookKeepsTheDisksOfItsOwnMachine`, `TestStopAllLeavesNoOnlyDiskBehind` and `TestACameraOfTheLastVersionDoesNotStopTheVenueForAMove`, which `make test-install` runs.
