# N-doors-14. `init` blamed the wrong line, and took a doors' address that nobody could dial

**Found by** an independent test of upkeep. A stray space was reported at a comment 94 lines away.

**Cause.** The parser names the start of the block. The doors' host was not checked.

**Mend.** `misindented` finds the line that makes the file readable if it is moved. It finds nothing if the file has other mistakes too.

`TestAStraySpaceIsBlamedOnItsOwnLine`, `TestADoorsAddressThatNobodyCanDialIsRefused`
