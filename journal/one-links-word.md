# One link's word

**This design has been [replaced](parts.md).** It fetched whole segments. `7725995` holds it.

**The problem.** A phone merged what its links said into one state: one list of segments, one newest plan, one ladder.
Anything merged stayed, whoever had said it. An attack on real processes showed three results. One listing of seqs near
2^40 stopped a phone for good. One grant with the highest epoch pinned it to the lowest rung. And with no liar at all,
phones ignored every grant after a venue was founded again, since its epochs began lower. When we went through every
field of every message, the old phone failed 15 of 39 kinds of lie.

**The choice.** What a link says lives in its path, and counts only while the path is up. The viewing changes only when
a checked segment is handed over. Where links differ the phone believes the claim that promises more, because that one
is tested at once, whereas a false "there is less" is never found out. A link that fails the test is distrusted for a
while. [Statements](statements.md) has today's rules.

These options were weighed and not built:

| Option | Why not |
|---|---|
| Bound how far a seq or an epoch may jump | A liar takes small steps, and a new take or a new founding takes large ones. |
| Believe most links | Many phones have two. Votes settle only the take. |
| Believe the home link, or the newest plan | A liar chooses both. |
| Send every report to every link | It is 45,000 messages a second and not 18,000. Copies go only where links differ. |
| Trust a link less for every late piece | Honest links run late in a surge. Only a link that has done worse than another is distrusted. |

## What the random liar found

`TestRandomLiesLeaveThePhonePlaying` gives one of two or three links up to four lies, first or last to answer, from the
tap or later, for a moment or for good. The first design failed 36 of 2,000 seeds, after its plainest faults were mended. The
last passed 20,000, with the lies that were then in the list. Most failures were **a liar getting the honest link blamed**:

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

## What it costs with honest links

One run of each on a shared machine, by the independent judge: `rehearsal` as it comes, and the others with 900 seats and
6 links, for 90 s and 120 s. Every promise held.

| Evening | Phone | Quality | `wait_p99_s` | `wait_p999_s` | Reports a slot | The crowd's cores |
|---|---|---|---|---|---|---|
| `rehearsal` | old | 0.913 | 0.125 | 0.13 | 1.00 | |
| | new | 0.911 | 0.099 | 0.12 | 1.01 | |
| `dying-links` | old | 0.929 | 0.121 | 4.51 | 0.99 | 1.31 |
| | new | 0.931 | 0.111 | 4.90 | 1.02 | 1.27 |
| `match-night` | old | 0.880 | 0.127 | 0.33 | 1.03 | 1.20 |
| | new | 0.879 | 0.127 | 0.33 | 1.04 | 1.17 |

Quality and `wait_p99_s` are the same within the noise: two more runs of the old phone gave `dying-links` 0.931 and 0.915,
and two of a draft of the new one 0.931 and 0.921. The worst wait of `dying-links` is not. It was 4.40 and 4.12 s in those
runs of the old phone, and 5.16 and 4.69 s in the draft's. We have not found why. Four more runs of `dying-links`, on a
machine short of processor time, gave 0.768 and 0.823 for the old phone, and 0.767 and 0.832 for the new. Nothing was
run at full size.

## What a second attack found

An attack with a real browser found that the rule had not reached the page, and that three claims could not be tested.

**The page followed the list of feeds.** It left a camera that was no longer listed, in case a link had made it up. But an
honest list lacks a camera whenever the origins restart, so fans were moved with no liar at all. Now the list only suggests,
and a signed live segment or a tap settles the camera. Links take turns to suggest, since a walk down the merged list would
let one link put 500 false cameras first. Keeping a lost link's list until another answers was then needless.

**Kind and length were voted on.** The vote could be reversed, but a player cannot take back the end of a playlist, so a
false end outlasted its liar. The length is now in the manifest. Saved replays needed no change, since an origin signs
them as it reads them. A withdrawal is still only links' word, and ends a replay only once that has stalled.

**Nothing signed ordered takes**, so in a tie the phone stayed with the one that it had played first, and a liar could get
there first at a tap or at a restart. These were weighed:

| Order takes by | |
|---|---|
| The origins' logical stamps | They start again when both origins restart, since live takes are not saved. |
| When the take began | A feed goes back to an earlier take when a later one goes off the air. |
| Each segment's date, refusing older ones | A clock that is set back, and one link that is behind, would keep a camera off the air. |
| Each segment's date, only to break a tie | Chosen. The price is that old footage can still fill a real break. |

**A grant that was too high did gain something.** Beside a full link, which holds back whatever is above its own copy, each
fetch was late and fell to the lowest rung, and the liar had promised no bytes and so never failed. Distrusting the higher
granter after a fall would let a liar that grants too little get the honest link blamed. Counting each link only as far as
its own grant, at all times, would leave out honest links for the second that a new grant takes to reach them all. So that is
done only for 30 s after such a fall.

One `rehearsal` each, on a shared machine, held every promise:

| Phone | Quality | `wait_p99_s` | Waste |
|---|---|---|---|
| Before these changes | 0.897 | 0.117 | 0.0023 |
| After | 0.895 | 0.111 | 0.0041 |

**A bad piece from two links blamed neither.** With one more lie in its list the random liar drew other seeds, and 2 of
4,000 failed. Both told "one bad byte", "all its own" and "top rung" together: the liar began a piece with a wrong byte, and
the honest link finished it. The phone then stopped mixing links within a piece, but only for that fetch, so the next
segment went the same way: 37 or 38 stalls in 80 s. Now it remembers the two links for 10 minutes, and all 4,000 seeds pass.
The other option was to keep the bad piece and compare it with the good one. That names the liar at once, but needs a copy
of the bytes and a record of who sent each, so it was not built. Honest links send no bad piece, and are treated as before.

**A draining link was excused for a segment that did not exist.** Seed 1132, the only one of 4,000 to fail, spoiled five
segments. The liar listed each segment early and said that it was draining, so it was asked for no pieces. That counted as
"could not be asked for that rung", and both honest links were distrusted in its place. But every link is asked for a late
manifest, so a lister that has a plan and the rung now answers for the lack of one. We ran 1,600 viewings aimed at this:
"near future" and "junk, no bytes" with "draining", "any tick", both, or "no plan", on two and three links, 200 seeds each.

| The lister is excused | Failed, of 1,600 | |
|---|---|---|
| As before | 43 | |
| Not if it owes the manifest | 9 | Chosen. All 4,000 random seeds pass. |
| Only if at most one other link was asked | 27 | It would blame an honest link with no plan when two others are behind. |
| Under both conditions | 3 | The same. |

Never excusing a missing manifest failed at least 5 of the 4,000, with "long ladder". The 9 that remain all come from mixes
in which the liar says at times that it has no plan, and were not traced one by one.
An honest link with no plan, beside links that are behind, looks the
same, so that stayed open until [the rules were replaced](distrust.md). Among honest links the rule matters only when no manifest has come for 0.7 s and the lister
was asked for no pieces: the lister is then distrusted, and not the others. No drill was run for this change.

## The Go client's sockets

It wrote under its lock with a deadline of 1 s. A writer goroutine for each path would have cost the crowd a wake-up for
each frame. Instead a write takes what the kernel has room for, and a link that leaves none is hung up on. That is the
same system call as before, without the deadline. The client also puts off its decisions while a path has bytes unread,
which a flood of pings could have kept up for ever, so bytes with no frame in them are now bounded.
