# N-venue-2: a node's file of v0.3.0 loads though its last lines are cut off

## How it showed

A review of [D3](d3-cut-venue-file.md) cut a node's file with no checksum at the end of a line after etcd's `prefix`. It loaded, without `profiling` or some of an outside etcd's `ca`, `cert` and `key`.
A controller may then not reach its store. No replay and no revoked name is lost.

## Cause

Those keys may be left out, so the cut file is, byte for byte, the whole file of a venue that has none.

## Fix

Where the two cannot be told apart and it matters, both are refused. A file with no checksum and an endpoint that may use TLS must reach etcd's `key`, or `profiling`, which comes after it.
A cut just before `profiling: true` still loads, and only leaves the profiles off.

## Cost

A whole file of v0.3.0 for an outside etcd with TLS and no client certificate is refused, until this version's `init` has given it a checksum. The playbook runs that first, and the refusal says what to do.

## Tests

`TestNoPartOfAnOlderFileLoadsWithoutEtcdsCertificates` and `TestWholeOlderFilesWithAnOutsideEtcdLoad`.
