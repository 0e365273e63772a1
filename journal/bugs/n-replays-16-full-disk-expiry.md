# N-replays-16: a lone origin with a full disk expired replays by limits that might be old

Found by an audit of the code and the journal. It was by design, and the expiry then spread to an origin with higher limits.

**Cause.** Making room came before doubt.

**Mend.** The rule is gone. Such an origin now confirms no more cuts, and `/readyz` says what to do. Giving up only copies that the peer is known to have would put that off. It was not built.

`TestAFullDiskExpiresNothingByBoundsThatMayBeOld`
