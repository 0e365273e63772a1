# T11-2: A chown, or taking a backup, made the next power cut wait

Found by a tester.

**Cause.** Both can move the time of etcd's folder, as a restore does, and its stamp was kept only when a member started.

**Mend.** A running member renews the stamp once it has stood for 2 s, and the log in the folder has an entry committed since. Files that are put back under a member lack that entry.
A folder that is touched while its controller is stopped, or in the last seconds before the cut, still counts as a copy.

**Test.** `TestAFolderThatWasOnlyTouchedIsNoCopy`.
