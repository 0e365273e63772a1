# N-link-15: an event's empty proof was read in two ways

**Found by** `make fuzz`. A proof of no bytes was read as an empty list, and a missing one as nil. No node sends the first, and none told them apart.

**Fix.** Both are nil. **Test.** `FuzzEach`, which keeps the input.
