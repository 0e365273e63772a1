# N-desk-7: can-stop spared an edge for one whose certificate had lapsed

Found by an independent test of the operator's tools. A fan of the stopped edge then had no video for 14 s.

## Cause

The other edge's open connections were taken for proof that phones can reach it.

## Fix and cost

A lapsed edge is a doubt for every other node, but for an edge that no fan uses. Its certificate must be renewed before the restarts, which takes a reload.

## Test

`TestAnEdgeIsNotSparedForOneWhoseCertificateHasLapsed`
