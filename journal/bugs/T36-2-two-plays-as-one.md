# T36-2: two plays with one name were listed as one

Found by an independent test of the origins. Each was cut by the same command with an origin down, within 5 minutes. The earlier left the fans' list.

**Cause.** Origins could not tell a second play from a repeat. Only the caller knows whether it had a reason to repeat.

**Mend.** After a cut with no key is confirmed by its full name, the command or controller tells the origins so. A later run that shares none of its footage is then another play. Footage alone would not do: a repeat after a time-out often shares none.

**Cost.** One more write for such a cut. A keyless call whose controller dies just before it answers can be listed twice.

`TestALaterPlayIsNoRepeatOfACutThatWasAnswered`
