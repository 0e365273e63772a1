# T14-6: leases that did not change were forgotten after 12 hours

Found by a tester. A phone that came back the next day with its old lease was on no radio. There were two causes, and the test needs both mends.

- The locator told a lease only when its station changed. It now reads the file each hour, and repeats those that stand. They keep their first date, so that a repeat overrules nothing newer.
- A table passed on only changes, so an edge that learns from another forgot what that one was still being told. A fact that is heard again after an hour now counts as a change. Its echo comes within the hour, and so ends there.

`TestALeaseIsKnownForAsLongAsItStands`.
