# The list of feeds

**The problem.** At each change every page was sent the whole list. With 199 replays held, 150 pages behind one router
ran through their address's allowance, and a goal's replay reached them 10 s late. A venue may hold 10,000. A page also
believed one link, which could hide any feed.

| Option | Verdict |
|---|---|
| Larger allowances | A stranger gets them too, and the cost still grows with the archive. Not built. |
| Numbered changes to the whole list | A number means nothing on another link or after a restart, and a cold page still takes everything. Not built. |
| Only the 30 replays that a page shows | Bounded, but 3.8 kB for each page at each goal, and every 10 s. |
| **Those 30, as changes between versions named by their hash** | Under 250 bytes for a goal, with 10,000 replays held. |

A link remembers its last 16 versions. To any other it answers with the whole short list, so a restart or a change of link
costs one cold answer. A change is the new list spelled with runs of the old one, so additions, withdrawals and changes of
order need no separate rules. The door's limits are as they were. With 199 replays, the 150 pages had the goal after a
median of 77 ms and at worst 85 ms; with 5 replays, 72 and 85 ms.

**Two links.** A page keeps each link's list apart, shows their union, and drops a list when it drops the link. Feeds that
differ in title or length are shown side by side, so neither link overrules the other. We did not follow all three
links: a link has about 450 phones in reach, and had 512 places for connections that were not paths.

**Reading the catalogue.** At first a link read all of it ten times a second while pages waited. Now it reads only after
the cache has told of a change, at most ten times a second, and stops at the 30th replay. Waiting pages are woken only by a
new version. The whole catalogue is read only for `?all`, and only after a change.

**Left as it was:** the gateway asks for every
replay at each tap.
