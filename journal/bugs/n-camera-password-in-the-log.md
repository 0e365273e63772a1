# A camera's password was logged

An independent test of live cameras found it.

**Cause.** Only the source's exact URL was taken out of ffmpeg's words, and not those of its segments.

**Mend.** Every URL goes, and so do the password and each long piece of the path and the query, wherever they stand. The log no longer says which segment failed.

`TestNoSecretOfASourceReachesTheLog`
