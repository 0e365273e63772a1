# T43-2: a cut of another maker's camera froze for 1.7 s on the page

An independent test found it. That encoder's sound began 32 ms before each segment. A replay's first part had it moved to 0, so its second part's went back by over a frame, and Chromium dropped the pictures up to the next key frame.

Sound from before the replay is now left out if it is a frame or more. Such a replay gets another take than an earlier release gives it, so during an upgrade it can have two.

`TestSoundFromBeforeAReplayDoesNotOverlapItsSecondPart`
