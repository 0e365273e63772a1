# A reload gave one segment two contents

An independent test of live cameras found it. Cuts also showed another instant, and lost their warnings.

**Cause.** The take belonged to the process's client, and the numbers, dates and doubts to a sender, which a reload replaced.

**Mend.** Each sender ends the client's last take of its feed. Phones change take at such a reload, as at a restart.

`TestEachSenderHasATakeOfItsOwn`
