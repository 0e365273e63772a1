# One link's word

**The problem.** A phone merged what its links said into one state: one list of segments, one newest plan, one ladder.
Anything merged stayed, whoever had said it. An attack on real processes showed three results. One listing of seqs near
2^40 stopped a phone for good. One grant with the highest epoch pinned it to the lowest rung. And with no liar at all,
phones ignored every grant after a venue was founded again, since its epochs began lower. When we went through every
field of every message, the old phone failed 15 of 39 kinds of lie.

**The choice.** What a link says lives in its path, and counts only while the path is up. The viewing changes only when
a checked segment is handed over. Where links differ the phone believes the claim that promises more, because that one
is tested at once, whereas a false "there is less" is never found out. A link that fails the test is distrusted for a
while. [The protocol](../docs/protocol.md#when-links-differ) has the rules.

These options were weighed and not built:

| Option | Why not |
|---|---|
| Bound how far a seq or an epoch may jump | A liar takes small steps, and a new take or a new founding takes large ones. |
| Believe most links | Many phones have two. Votes settle only the take and the kind, where nothing can be tested. |
| Believe the home link, or the newest plan | A liar chooses both. |
| Send every report to every link | It is 45,000 messages a second and not 18,000. Copies go only where links differ. |
| Trust a link less for every late piece | Honest links run late in a surge. Only a link that has done worse than another is distrusted. |

## What the random liar found

`TestRandomLiesLeaveThePhonePlaying` gives one of two or three links up to four lies, first or last to answer, from the
tap or later, for a moment or for good. The first design failed 36 of 2,000 seeds, after its plainest faults were mended. The
last passes 20,000. Most failures were **a liar getting the honest link blamed**:

- It listed huge sizes. The honest link's ladder capped them, the cap was not the true size, and the honest link was
  blamed for that. A cap is now held only against a segment that exceeds it.
- It granted a rung that only it claimed to have, and kept the manifest back. The honest link, which had listed the
  segment but could not be asked for that rung, was blamed. Now the links that were asked are.
- It listed a segment that did not exist, and the honest link was blamed for refusing it.

It also escaped blame by listing something else before its time was up, and by saying that it was draining.

Two rules that we had thought necessary were not: a limit on how often a link may put off a request's turn, and counting
quick refusals against it. With either taken out no seed of 10,000 failed, so they went. Two others were needed in only
2 and 4 seeds of 10,000, and `TestRareLiesLeaveThePhonePlaying` keeps one case of each.

The test allows a start of 1.5 s, where we had first asked for 1 s: a false offer can be tried at two rungs. It allows
one rung less under a link that says that it is late, and any rung when the only honest link is draining.

## What cannot be mended on the phone

Takes are random numbers, and a manifest does not say whether its feed is live. So to a phone with two links, "A is the
current take" and "B is" look alike if both come with signed segments, and it stays with the one that it played first.
The test leaves those cases out. Signing the kind and length, and an order among a feed's takes, would close them.

## The Go client's sockets

It wrote under its lock with a deadline of 1 s. A writer goroutine for each path would have cost the crowd a wake-up for
each frame. Instead a write takes what the kernel has room for, and a link that leaves none is hung up on. That is the
same system call as before, without the deadline. The client also puts off its decisions while a path has bytes unread,
which a flood of pings could have kept up for ever, so bytes with no frame in them are now bounded.
