# O6: on edges, the status lost fans who were stuck at a lost edge, called a needed link safe to stop, and kept a removed link

A tester found all three. Each was a rule from when a link had one server.

- A link's new sender never had the viewer, which was taken for a hang-up. Only a sender that had the link at the viewer's last report can now have seen one.
- A path at a backup edge did not count as depending on its link.
- A link that had left the venue file was listed for as long as the controller ran.
