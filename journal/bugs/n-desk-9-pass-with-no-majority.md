# N-desk-9: the last controller refused a desk's pass

A reader of the desk's failover suspected it. With two controllers down, the third had never seen the desk's session, and could not confirm it. So the marked play was lost.

**Fix.** Every controller follows the sign-outs, and so takes a pass of whose end it had not heard when it lost the majority. One that has never had a majority still refuses. That costs two reads of the records a second.

**Test.** `TestADeskPassIsGoodForCutsAloneAndEndsWithItsSession`.
