# T59-7. The manual did not say that `ops` may listen on loopback

**Found by** an independent test of the operator's tools. Debian's `/etc/hosts` gives a machine's own name `127.0.1.1`, so an `ops` port of that name refused Prometheus. Only the upgrade steps warned of it.

**Mend.** The manual says so. The port stays closed: the machine cannot know which of its networks the name means to others, and one of them may be the fans'.
