# H17: `window_mb` counted nominal sizes, and an abandoned upload stayed listed

## How it showed

With segments of twice their nominal size, the window took twice `window_mb`. And with no camera on the air, an upload that had been given up never left the fans' list.

## Cause

The window's length was worked out from the ladder alone. A link did stop showing the upload, but made its list for fans anew only when an origin had news.

## Fix

Each tick, an origin also shortens its largest windows until their true sizes fit, down to the four segments that fans need. A link's directory names what it has stopped showing by itself, and the list is then made anew.

## Cost

A camera that runs over its bitrates may have a shorter window.

## Tests

`TestTheWindowKeepsWithinWindowMBThoughSegmentsAreLarge`, `TestAnAbandonedUploadIsNamedOnceAsUnlisted`, and on real processes `TestAnAbandonedUploadLeavesTheFansListThoughNothingElseChanges`.
