# F-C: phones that need all their weak paths fall two rungs under

## How it showed

Where a fifth of the phones need two or three weak paths together for their fair rung, one or two segments of an evening are two rungs under it. Where all do, dozens are.

## Cause

The paths are measured a few percent under what the fair optimum counts on, so the plan's base is one rung under fair. A phone with little in hand goes one under its base.
The promise allows one rung, and it is spent twice.

## What was tried

This is open. Having the phone keep to a base that its paths only just fail to raise took wild night 259 from about 40 such segments to 10, and added waits.
The sound design is probably for the plan to send the floor itself, reckoned from rates a few percent over its estimates. That changes the protocol, and was not tried.

## Cost

None.

## Tests

`TestBugPhonesThatNeedAllTheirWeakPathsStayFair` is expected to fail.
