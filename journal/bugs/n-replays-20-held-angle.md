# N-replays-20: an angle that was held alone could not be seen or offered

Found by reading.

**Cause.** Lists left out all angles, and every edit of one was refused.

**Mend.** It is listed as held, and `kestrel offer` takes its full name.

`TestAnAngleThatIsHeldAloneIsListed`, `TestAnAngleThatIsWithdrawnFromOneTryIsHeldInAnother`
