# T58-1 and T58-2: a copy is compared by what does not order it

An independent test of 6acf501f found both on real processes. Its parent has neither, but for T58-1 only refuses the controller, and b082049a has both. The causes are from reading. Both are open, and have no test yet.

**T58-1.** With no witnesses, ticket 66 is revoked. The outside etcd and two disks are lost while c2 is off. The operator resumes, and revokes 67. When c2 returns, its copy is replaced and 66 plays.
`give` skips a copy of another history unless its versions are higher, and both lists have version 1. To try: refuse if a value differs.

**T58-2.** The machines return from old images, run, move to an outside etcd, and then get a newer backup. Its drain is dropped.
What a copy brings is dated by `SavedMs`, which each new epoch renews. To try: carry each wish's own date with its record.
