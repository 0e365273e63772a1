# Opening the data of earlier releases

## The problem

Four kinds of old data were each read by a few lines in the middle of today's code. The aim was one migration at the start, after which nothing knows of them.

| Old data | Now |
|---|---|
| An origin's labels of 0.1, with no checksum or take | `replaystore/migrate.go` writes the file again |
| Withdrawals with no tombstone | The same file adds it |
| A controller's database with no checksum, or members in its log | Already a migration: a controller installs a fresh image of its store as it starts |
| Drains as v0.4.0 wrote them | Turned into records at the first read. It cannot be once only, since a rollback writes the old keys again |
| Replays from before parts | Left as they are, and cut into parts as they are read |

## Options for the origin

| Design | Finding |
|---|---|
| Convert everything, and then load | Not built. A disk that is full, or hangs on writes, would open nothing, and a full one could not expire a replay to make room. `TestLoadWaitsForNoWrite` is from just that fault |
| **Load as it is, and convert eight files in each round of the disk's loop** | Chosen. Each file is replaced whole, so the folder opens alike wherever the migration stops. The old label's reader stays, but only in that file |
| Cut old replays into parts on the disk too | Not built. That changes their bytes and digests. An origin that returns with an old disk under a later release must then cut them exactly as its peer once did, or the two disagree about footage that cannot be filmed again. It would save about fifteen lines |

The tests use folders that each release's own origin wrote.
