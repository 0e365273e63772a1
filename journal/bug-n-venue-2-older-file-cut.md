# N-venue-2: a node's file of v0.3.0 loads though its last lines are cut off

## How it showed

A review of [D3](bug-d3-cut-venue-file.md) cut a node's file with no checksum at the end of a line after etcd's `prefix`. It loaded, without `profiling` or some of an outside etcd's `ca`, `cert` and `key`.
A controller may then not reach its store. No replay and no revoked name is lost.

## Cause

Those keys may be left out, so the cut file is, byte for byte, the whole file of a venue that has none.

## What was tried

An older file must reach `prefix`, the last key that `init` always wrote. Asking for more would refuse whole files, and so stop nodes at their upgrade. It is open. A node warns of each file with no checksum,
and this version's `init`, which the playbook runs, gives it one.

## Cost

None.

## Tests

`TestBugNoPartOfAnOlderFileLoadsWithoutEtcdsCertificates` is marked as expected to fail.
