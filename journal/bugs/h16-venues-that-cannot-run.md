# H16: a link hung on the fan page after a reload, and `init` accepted venues that cannot run

## How it showed

A link whose `kbps` was reloaded from 0 served 14 pages and no more. `init` took a controller with no `peer`, one port under two hosts, a title that origins refuse, a source that cannot wait, and an expired certificate.

## Cause

The pages' share of the wire was worked out once, at the start. `init` checked only what every node checks.

## Fix

The shares of pages and pictures follow the venue file, and are never zero. `init` also checks what would stop one node or one camera, and that the venue's certificates are within their dates and name their hosts.
Nodes do not check those, since one feed's mistake is no reason for every node to refuse a file.

## Cost

While the venue's certificate is expired, no change can be applied until it is replaced or removed.

## Tests

`TestALinkServesTheFanPageOnceItsKbpsIsReloaded`, `TestInitRefusesAVenueThatCannotRun`, `TestInitRefusesACertificateThatBrowsersWould`.

## Attacked

An independent review found no fault in the fix. But with the share fixed at the start again, the first test still passed, slowly, on the least share. `TestThePagesShareFollowsAReload` fails then.
