# T21-3: an origin with an old or empty disk answered for the venue

Found by a tester. An origin returned while its peer was down. The list of replays and the event were then its own, old or empty, with no word. Writes named an absent origin, and reads did not.

An origin knows that its disk is new, so it now refuses those two until it has heard its peers. It still cuts and publishes, and edits by name.
It cannot know that its disk is old. To refuse whenever it has restarted alone would take the list away for as long as the peer is being repaired. So the command, the API and the console name the origin that has not answered, and so does "there is no feed".

`TestAnOriginThatReturnsAloneDoesNotAnswerForTheVenue`
