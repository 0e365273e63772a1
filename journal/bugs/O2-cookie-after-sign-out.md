# O2: the console's cookie still worked after sign-out

A tester found it. A session was only a signed date. It now has an id, and ended ids are a record beside the drains.

Sessions kept by each controller alone would have ended with its restart. To end all sessions at once would throw the replay operator out in mid-match.
With no majority, a controller takes only the sessions that it has seen, and the password still works.
