# N-phone-10: old footage that begins while no honest link answers goes on when one is back

## How it showed

In a camera's break, the honest link's connection is lost for a second. A liar's old take then gets the name, and keeps it until the camera is back.

## Cause

A link's [objection](bug-n-phone-2-old-footage-in-a-break.md) ends with its connection, and is heard only before the name passes. When the link is back, it brings a statement that the phone already has.

## What was tried

It is open, and no fix was built. The name could go back whenever a link names a take of a higher order. But then one link could also stop a viewing that has rightly moved on, which widens [N-phone-8](bug-n-phone-8-one-link-holds-the-name.md).

While no honest link answers, old footage cannot be prevented without a clock that the phone shares with the origins: it gets the very bytes that an honest link sent when they were new.

## Cost

None.

## Tests

`TestBugOldFootageStopsOnceAnHonestLinkIsBack`, which is marked as expected to fail.
