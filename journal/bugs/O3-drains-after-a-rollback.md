# O3: drains that v0.4.0 confirmed after a rollback were lost at the next upgrade

A tester found it. A record overruled the keys that older versions write. A record's write now leaves those keys in one known state, so any other state is newer, and the next read makes a record of it.
