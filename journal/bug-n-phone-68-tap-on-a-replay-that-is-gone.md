# N-phone-68: a tap on a replay that is gone neither ends nor says so

**This is open.**

## How it showed

The review of [N-security-6](bug-n-security-6-old-expiry.md) saw it with the Go client, and a second in virtual time. `Watch` of a replay that has expired, been withdrawn or been lost is neither `Ended` nor `Missing` after 20 s,
by its short name or its full one. The protocol promises one or the other. Nothing wrong is played. A `Seek` whose cue has the take does end, or say `Missing`, and the gateway looks in the programme first.

## Cause

A link says nothing about a tap until it has found a take that can be started: no statement, and not that it lacks one. A phone asks about a removal only once its viewing has a take.

## What was tried

No fix was built. A link that said `Lacks` of every tap that it cannot answer would say it of a camera that is off the air too. The phone would then put those paths down, and call the camera `Missing`.
So a link has to send the statement of a removed replay for a tap, and the phone has to act on one while it has no take. That changes both, and still leaves a lost replay's short name, which no link can tell from a camera's that has yet to begin.

## Cost

None.

## Tests

`TestBugATapOnAReplayThatIsGoneEndsOrSaysSo` is marked as expected to fail.
