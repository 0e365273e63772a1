# O5: two full origin disks stopped every drain, unnoticed; votes lapsed with the roots; a witness could take its own node's port

A tester found all three.

- Votes were replaced through a new file. They are now written in place, to two files in turn, with room in reserve. A witness whose write has failed says so in every answer, so the alert fires.
- A controller's cache kept votes as genuine after their roots were dropped, so they were never signed again. The cache now ends with the keys.
- A witness takes the next port after `witness_port` if its node uses that one.

One more is left to the guide: a witness that starts after all the servers were restored from backups brings back drains that are newer than those.
