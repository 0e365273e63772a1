# H8: a rewound fan froze for 10 to 54 s at footage that the origins had lost

## How it showed

After a restart of both origins, or a cut between the encoder and them, a fan who had paused or rewound stood still until the hole had left the window.

## Cause

Links reckoned the oldest seq from the window's size, and knew nothing of holes. The phone never skipped one.

## Fix

An origin's [statement](s6-lying-link.md) has the oldest seq that it or a peer in touch holds, and the gaps after that. A viewing that has nothing to play at a seq which is not held goes to the next that is.

## Cost

The skip costs a stall of one round trip. Of over six gaps in one window, the oldest are taken as one, with the footage between them.

## Tests

`TestARewoundViewingSkipsOnlyWhatTheOriginsHaveLost` and `TestAnOriginStatesWhichOfACamerasSeqsItLacks` in virtual time. With real processes, `TestARewoundViewingMovesPastFootageThatTheOriginsHaveLost` and `TestARewoundViewingPlaysOnPastLostFootage`.
