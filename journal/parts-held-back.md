# Parts are built, and held back

`8f572cd` holds the whole of the protocol that plays parts: the cores, the nodes, both clients, the lab, the documents and the journal's entries
(`git show 8f572cd:journal/parts.md`). The commit after it takes all of that out again, and leaves `v0.2.1` with the playbook. Revert that commit to go on.

**Why.** `make test` must pass, and there it does not always. We would not loosen a test for it.

- `TestAnEvening` failed in 2 of 7 runs. As a crowd arrives, the page begins a segment again at a lower rung, and the restored check of waste allows
  no bytes of a rung that is not played. That rule of the phone's prevents most long stalls. Either this fall is needless and the phone is wrong, or the
  test needs a successor that tells the two apart.
- `TestANightInAnInstalledVenue` stalled in both full runs on 2 cores in which it ran beside the drill with hostile phones. It passes alone. The cause is not proved.

**What it does.** Drilled at full size, match night waited 0.113, 0.116 and 0.738 s at a quality of 0.94, with screens 2.5 s behind the camera. The machine fell behind
in the last. No lossy evening of full size has been drilled on a machine that kept up, and on overloaded ones it stalls more than `v0.2.1` does.
