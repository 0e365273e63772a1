# T9-5: `can-stop` and the status ignored the witnesses

Found by a tester.

**Cause.** Neither knew of them. With the encoder's machine off, a server could be stopped, and drains and revocations then failed. The status blamed the controllers.

**Mend.** The status lists the witnesses, and gives the true reason for drains that it cannot confirm. `can-stop` calls them all afresh, and refuses to take one
if no write quorum would be left. The same quorum vouches for controllers after a power cut. `--without` accepts the risk, also by a camera's name, as the playbook gives it.

**Tests.** `TestAWitnessThatIsDownIsNamedAndHoldsUpTheOthers`, `TestCanStopLeavesEnoughWitnesses`.
