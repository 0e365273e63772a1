# N-link-16: with no plans, watchers of two overfull links lose places after an outage

**Found by** an engineer who played `TestBugAnOutageOfTheVideoFreesNoPlace` on other networks. Its case of two links fails on 9 of 12, so it passes by luck.

**Cause**, from one trace. A dip in a link's estimate ousts its last watchers. Each needs a whole place to return, while a newcomer counts as half of one, and so passes it. After the outage the watchers' other link has no room for them either.

**Tried.** The commit "link: try giving no new place while a watcher waits for its own" left 6 networks of 12, so that is not the whole cause. It was taken out.

**Test.** `TestBugNoOutageOfTheVideoCostsAWatcherOfTwoLinksItsPlace`, which is marked.
