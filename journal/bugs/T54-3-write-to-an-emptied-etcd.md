# T54-3: a revocation was lost as an outside etcd came back empty

An independent test repeated `kestrel revoke` while the etcd of a venue with no witnesses returned with an empty or old disk.

**Cause.** The controllers put their copies back within a second, but answered from the store meanwhile. A write then built on the empty list, and either it or the copy was overwritten.

**Fix.** A read fails while an outside store has less than the controller's copy, and so does the write that follows it.

**What is left.** If etcd dies within about 20 ms of a write, only the controller that confirmed it has it in its copy. A write through another can then still come first.

**Test.** `TestAStoreThatHasLostRecordsTakesNoWriteUntilTheyAreBack`
