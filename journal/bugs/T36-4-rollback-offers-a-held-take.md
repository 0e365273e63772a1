# T36-4: a rollback offered a held take

Found by an independent test of the origins. A repeated cut was withdrawn, and played again on v0.5.2.

**Cause.** That release passes over the field that holds a take.

**Mend.** A held replay and its angles are saved under another key of the label, and told to peers in another kind of message. An earlier release skips both, and keeps the files.

**Cost.** After a rollback those files take room until the next upgrade.

`TestAnEarlierReleaseFindsNoReplayInAWithheldOnesFile`, `TestAHeldReplayAndItsAnglesAreSavedAndPassedOnAsWithheld`
