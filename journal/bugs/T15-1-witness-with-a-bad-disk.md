# T15-1: a witness whose disk had turned read-only passed for well

Found by a tester. `can-stop` said yes, and after the stop no drain could be stored. Only a failed write of votes was trouble, and votes are seldom written.

The poll behind `can-stop` now has each witness write its votes again, which also finds a disk that hangs. A failed write of a plan's name is trouble too, so the status shows it unasked.

`TestAWitnessWhoseDiskTurnsBadShowsBeforeItIsNeeded`.
