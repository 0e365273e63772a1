# Installing: a playbook that asks each process what it runs

**The problem.** A venue of 65 machines was installed, changed and upgraded by hand, from a page of instructions whose order
mattered: one node at a time, origins before links, and never the marks of a new venue twice.

## What does a node need?

| Option | Why, or why not |
|---|---|
| Ansible's handlers: restart or reload if a file was copied | A run that is cut short after the copy leaves the process as it was, and the next run sees nothing to do. A node that refuses a reload goes unnoticed. |
| A stamp that the playbook writes after each restart | It mends the first, and not the second. The list of what a reload applies would be kept in Jinja, away from the code. |
| **The process publishes a fingerprint of what it has loaded** | The playbook compares it with that of the node's folder, before and after. Its four fields say whether to stop the venue, restart or reload. |

The fingerprint is a file in the unit's runtime folder, which systemd removes with the process. It is not on the `ops` port, which is optional and has no sign-in.
A new key of the venue file takes a restart until someone lists it as reloadable, so forgetting costs time and no setting is silently ignored.

`kestrel init` issued new certificates on every run, so no second run could have changed nothing. With `--keep-certificates` it keeps those that
still fit and have half their life left. So the playbook also renews them, which a stamp on the inputs would not have done.

## When may a node stop?

Asking every other machine over SSH before each restart is 4,000 calls for 65 nodes. `kestrel can-stop` asks one controller, which already
hears everyone, and an operator can use it by hand. It wants every other node in service, and not just a bare majority, unless the operator names the absent ones.
It does not know which seats reach which links, so it takes no link for a neighbour or a stranger.

The package and the venue file reach a node together, in its turn. Giving them to all machines first would be quicker, but a release that does not start would then be on every
disk, and an older program refuses a venue file with a newer key.

## Cameras are left running

Restarting the encoder stalled all 120 fans, by at most 2.8, 0.7, 1.4, 1.5, 2.1, 2.8 and 2.7 s in seven runs. A second encoder could take over first, but not from a camera that pushes to
one port. So the playbook installs, and restarts a camera only when it is asked to. This is the one part of an upgrade that fans can see.

## The test

Ten systemd-nspawn containers with sshd, on a bridge in a network namespace, on overlays of one Debian 12. There are three controllers, two origins, three or four links and a real encoder.
120 fans on the Go client fill the links, at a ladder of 200 to 800 kbit/s, and a replay is cut every 5 s. Both releases are built from one source, so
the test says nothing on whether two real versions get on.

One whole `make test-install`, on 2 cores, took 25 minutes. No fan stalled, and every replay was on both origins and played at the end.

| Test | Live segments played | Replays | The playbook took |
|---|---|---|---|
| A new link, rate and ticket key; then a restart of the links | 12,175 | 29 | 71 s; 90 s |
| New roots; then the old ones dropped | 12,480 | 31 | 112 s; 51 s |
| An upgrade of eight nodes | 9,632 | 24 | 129 s, and 84 to 107 s on 4 cores |
| A controller's cable pulled in an upgrade, then an origin's | 13,080 | 31 | 57 s until it stopped |
| A release that does not start, the way back, and two new machines | 15,120 | 37 | 100 s to go back |

Installing took 46 to 53 s, and a run with nothing to do 16 to 18 s. A controller or an origin was ready 0.4 s after it was told to stop, and a link, which drains, after 2.4 to 3 s. The rest is Ansible.

## What failed, and our wrong guesses

- **Ansible ignores `ignore_unreachable` under `any_errors_fatal`.** The run stopped, but with SSH's words and not ours. The one task now turns the latter off.
- **We took an origin's `/readyz` to mean that it serves.** It means that the other origin's disk could be taken away. So it says no for a moment after every cut, and when the
  other origin connects again. The check that only one node is away at a time failed three times on that, with no stall, while systemd's log had 8 s between one origin's
  return and the other's stop. The last failure did not record the answer, but in ten more restarts of an origin the other gave only the second. The check now excuses those two answers for up to a second, from an origin that was ready, and also holds systemd's own times
  of each stop and each readiness against the order. The playbook had made the same mistake, in which node goes first and in whether a venue is new.
- **The same check then caught a second controller not ready,** in the 12 ms in which the leader handed over to it. In twelve more restarts, polled every millisecond,
  the others said ten times that the store had no leader, for 2 to 5 ms. That is true during any election, so the check excuses it for 250 ms.
- **The controllers' `healthy` for an origin means only that it answers.** So the status now counts each origin's sole copies, and `can-stop` reads that.

Not tried: real machines, a venue of full size, arm64 beyond starting the program under qemu, and the step that installs ffmpeg, since the test hosts reach no mirror.
