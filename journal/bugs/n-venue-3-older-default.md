# N-venue-3: `init` took a whole venue file of v0.3.0 for one that was cut short

## How it showed

The playbook of v0.3.0 installed a venue of containers from a file that did not name `cache_mb`. With the new package and the same file, the playbook
stopped at its first task: "looks cut short: it lacks cache_mb, which the venue had". No node was touched.

## Cause

A file with no mark of its end [may drop nothing that the venue had](n-venue-1-edited-and-cut.md). What it had is read from a node's file, where `init` writes the defaults too.
The default of `cache_mb` was 48, then 80, and is now left to the link's rate. So the new default looked like a lost line.

## Fix

While `init` has no copy of the operator's last file, as after an older version, a `cache_mb` that was an older default may go.

## Cost

At that first run, a file that is cut just before a last line of `cache_mb: 48` or `80` passes. Its links get 80 MB or more.

## Tests

None is left. `init` now [refuses every file that lacks the mark](n-venue-1-edited-and-cut.md), and says what to add, so the comparison and this exception to it are gone.
