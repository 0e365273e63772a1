# The Go client panicked when two paths dropped together

**Cause.** `viewer.Viewer` puts off the phone's `Advance` while a path has bytes unread, so several inputs can come with no regrading between them. A lost path had no ladder but still its grade, and the next loss read that ladder.

**Fix.** A path is regraded as it loses its connection, in Go and in the browser's port. A guard at the one line that crashed would have left the stale grade for every other reader.

**Test.** `TestAPhonePlaysOnAfterPathsDropTogether` drops two to five paths in random order while the phone is busy. It panicked on its first seed before.
