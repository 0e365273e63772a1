# D3: a venue file that was cut short destroyed confirmed replays

## How it showed

One origin reloaded a copy that ended at `max_replays: 2`, of 200. It expired all but two replays, and the other origin followed it.

## Cause

The first part of a YAML file is often a good YAML file: 225 of the sample's 1,420 prefixes loaded. And `kestrel init` synced nothing, so a power cut could leave any file short, the root keys too.

## Fix

A node's copy opens with a checksum of the rest, as a comment. It is first and not last so that a cut file still has it, and cannot pass for a file of `v0.3.0`. Those are still read, with a warning, if they
reach etcd's `prefix`, which `init` always wrote after the bounds on replays and `revoked`. `init` syncs each file before its rename and each folder after it, and the playbook syncs its copies.

Nothing can show that the operator's own file is whole, and a slip there does the same harm. A node cannot tell a slip from a wish, so the check is where the person is: `init` refuses to lower
`max_replays` or `replays_mb` without `--expire-replays`. So no reload deletes replays unless someone has asked for that.

## Cost

A node's copy can no longer be edited in place. An older file that is cut at a line after `prefix` still loads, and lacks an outside etcd's certificates or `profiling`, until `init` has been run.
One whose `prefix` was set to nothing looks cut, and is refused until then. `init` waits for the disk.

## Tests

`TestAVenueFileThatIsCutShortDestroysNoReplay`, `TestNoPartOfAVenueFileLoads`, `TestInitLowersNoBoundOnReplaysUnasked`, and `TestInitSyncsAllThatItWrites`, which reads `init`'s system calls.

## Attacked

An independent review found three gaps, and mended them. An older file that was cut after `cache_mb` loaded without `revoked`. With the folder `operator` moved away, `init` lowered the bounds unasked: it now compares
with any whole copy. And a cut source file could drop links, or let a stolen node back in. So `init` keeps its last source, and refuses a first part of it, and a name leaves `revoked` only with `--unrevoke`.
A source that was both edited and cut can still lose other keys, which the next `init` puts back. The tests are `TestInitLowersNoBoundOnReplaysWithoutTheOperatorsFolder`,
`TestInitRefusesTheFirstPartOfItsLastFile` and `TestInitLetsNoRevokedNodeBackUnasked`.

Two cases were mended later, and the first replaced the check for a first part: [N-venue-1](n-venue-1-edited-and-cut.md) and [N-venue-2](n-venue-2-older-file-cut.md).
