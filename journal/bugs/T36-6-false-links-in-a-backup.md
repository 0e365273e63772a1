# T36-6: a backup lost replays that were retitled while it ran

Found by an independent test of restores, which lost 2 and 4 replays of 20.

**Cause.** A description is replaced by a new file, which may get the inode of one that `tar` has already stored. With `-T`, GNU tar then stores a hard link.

**Mend.** The manual's command has `--hard-dereference`.

`TestTheManualsBackupKeepsADescriptionInAReusedInode`
