# K31: an edge whose plan was signed under dropped roots had to be restarted

An audit of the manual found it. After the store was lost, such an edge refused the new, lower epochs, and could not prove its own.

**Fix.** The leader climbs to the date's epoch, once in its process's life. A liar gains one change of epoch.

A `chown` of a stopped controller's data still ends its proof, which matters only while another is away. It leaves the same change time as files that are put back with their dates, so no rule can accept one and refuse the other. `kestrel resume` is the way on.

**Test.** `TestTheLeaderPassesAnEpochThatAnEdgeCannotProve`.
