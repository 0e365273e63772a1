# D15: Showing and Pause were 1.8 s ahead of the screen before a short segment

## How it showed

A pause, a change of speed or a change of angle near a replay's end went on from the wrong instant.

## Cause

The instant was reckoned back from the playhead, which had already passed the parts with no bytes that fill a short segment up.

## Fix

The phone keeps the parts that the player has yet to show, each with its take, position and time, and reads the instant from those. That also holds across a skip and a change of take.

## Cost

None.

## Tests

`TestShowingFollowsTheScreenBeforeASegmentThatEndsShort`.

## Attacked

An independent review compared `Showing` with the screen through 60 seeks in replays and cameras, at three speeds, with short segments and frozen links. They never differed by over 5 ms.
