# T36-3: a replay that expired during a backup kept a restored origin unready

Found by an independent test of the origins.

**Cause.** A description said that its replay had been whole, so a missing seq counted as lost. That was a fact about one disk, and the backup took it to another.

**Mend.** The description names the folder in which it was whole. A folder is known by an empty file that no backup has. No order of `tar` would have helped.

**Cost.** A replay that a backup really lacks a file of is reported by `kestrel replays`, and not by `/readyz`.

`TestAReplayThatExpiredDuringABackupKeepsNoOriginUnready`
