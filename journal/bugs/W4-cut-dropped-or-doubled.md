# W4: a press of Cut was dropped, or made two replays

Found by the review of v0.4.0. The desk had one flag and one line for all cuts, and drew a new name at each press.

Each press now has its own line, and its request is sent again unchanged until it is confirmed or refused. Origins [know a repeat](../cut-of-an-interval.md#once-only).

An operator who has had no answer presses again while the live picture moves on, so the two requests differ. Such a press counts as a repeat if the title and the
camera are the same and it comes within 16 s, and the desk says so. With no limit of time, full disks would have made every later goal a repeat of the first.

Clearing the marks at the press was ruled out: a second click would then cut the last 16 s as a new replay.

The author found a sibling while reading the client. If one origin refused and the other did not answer, the operator was told the refusal, though the other might have
made the replay. That is now 504, which says so.

**Tests.** `TestARepeatedCutGetsItsFirstAnswerThoughTheFootageIsGone`, `TestARepeatFinishesTheCutThatWasBegun`, and in Chromium `TestEachPressOfCutMakesOneReplay`.
