# T53-10: a fan who paused as an encoder restarted had no time and a dead scrubber

Found by an independent tester.

**Cause.** The paused phone went on to the new take, and the player kept only the last take's window. That was not the picture's.

**Mend.** It keeps each take's, and gives that of the picture on the screen.

**Test.** `TestAPausedTakeKeepsItsWindowWhenTheEncoderRestarts`.
