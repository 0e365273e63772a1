# T54-9: after a power cut the status called links down while fans played on them

An independent test saw it while the controllers waited for `kestrel resume`.

**Cause.** Only a sender's word showed a link to be alive, and no plan had named a sender yet.

**Fix.** With no leader, a link on which any edge has phones is `no plan`. One of which no edge speaks is still `down`.

**Test.** `TestALinkThatHasNeverHadASenderIsNotDownWhileFansPlayOnIt`
