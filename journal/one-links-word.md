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
while. [The protocol](../docs/protocol.md#what-a-phone-believes) has the rules.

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

## The rules for statements and challenges

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

A phone believes of a feed only what an origin has signed. A **statement** is signed as the header of a part with no bytes:

| The feed's name in the header | Its seq | It says |
|---|---|---|
| `FEED/kept` | The **front**: the seq after the newest whole one | The take exists. It is a replay if the header has a length. In place of the two hashes are its **time** (8 bytes), its **order** (8), its oldest seq (4), and up to five **gaps** that the origins have lost, each as its first seq and the one after its last (4 and 4). The last 4 bytes are the number of seqs in a camera's full window. All are big-endian, and the rest is zero. |
| `FEED/withdrawn`, `FEED/expired` | 1 for a camera, 2 for a replay | The take has been removed. An expiry has its time in the same place. |

A link can withhold a statement or repeat an old one, so a phone compares statements with each other, and never with a wall clock:

- Of one take it keeps the best. A withdrawal is final.
  Of a camera it keeps the highest front, then the one that has the newest seq on which two origins differ, then a time that is 4 s later.
- An origin may lack footage that the other holds, as when it has just returned. Links and phones then keep the other's statement too, as a **dissent**, which
  takes a status's second place. A seek waits 1 s for a seq that only the dissent has before it skips it, and a viewing that has begun 0.5 s.
- The short name stands for the take with the highest order among those whose time is within 6 s of the feed's latest. That is the origins' own rule,
  and a camera's order is its encoder's stamp. A take that is removed keeps the name until another is filmed.
- Only a removal ends a viewing early, and only one of a replay or of a full name. A camera that is watched by its short name never ends.
- A replay that the origins have lost has no removal, and its viewing waits. Once every link in reach has lacked it for 8 s, the Go client's status says `Missing`, and the gateway answers 404.
  A tap on a replay that is already lost or removed is answered with no take, and so with no removal. It too waits, and says `Missing` after 8 s, as does a tap on any name for which no link has a replay or lists a camera.
  That may be a camera whose encoder has yet to return, so the gateway, which taps only what a link's programme lists, waits on.
- Before its first picture, a viewing takes its point for lost or not yet filmed, or its take for removed, only once every working link has answered, or after 0.5 s.
- An expiry counts only once an origin has attested it, since it may be from before the origins lost their time. Until then the viewing plays on.
  It is then final for that viewing, whatever the times of other statements. A new viewing asks afresh, since an origin may hold the replay again.

When a part was filmed remains a link's word, since no origin knows the phone's clock. It counts only if its newest position is in the front's segment or the one before,
and the furthest such word holds.

A phone checks a statement only if it is better than the one in hand, and at most two from one link in 0.2 s. It checks a header only if it wants that part and has
not checked the same before. A bad signature puts the path down, and nothing but its probe is then checked. So no link can keep a phone busy.

### The origins' time

A camera's statement has the time at which it was last filmed. A replay's, or its expiry's, has one from at most 10 s before the link was told of it, so replays need no origin in order to play.
The time is in milliseconds. It runs with an origin's monotonic clock, and is only ever put forward: to the wall clock, and to any signed statement that the other origin or a link shows it.
Each link keeps its latest statement, saves it every 10 s, and shows it to every origin. So the time outlasts the origins' disks and clocks, and no link can push it.
A stolen origin key can, but no further than 9,000 years past the wall clock. That limit moves on, so the time still runs there, and origins still share it.

A phone too keeps the latest statement that it has checked, of any feed, and each link sends one when it connects, and when it cannot answer a tap.

| A tap is answered with a camera whose time is | The phone |
|---|---|
| 6 s or more before that statement's | Plays it only once an origin has confirmed it, and stops until then if it has begun |
| 6 s or more before that statement's plus what has passed since, by the phone's monotonic clock | Begins it only once an origin has confirmed it |
| Any later | Plays it at once, unless it is disputed |

An origin that has never heard of the other may be behind it. So a phone sends its latest statement to its links if it takes their camera for old, and after a wait of 0.5 s to any that names another take.
The link checks one a second of each ticket, and passes it on to its origins.

### Challenges

No statement shows which take has a name just now, and the origins' time goes back if every node loses it. So a phone can ask the origins.

A link **backs** a camera's statement if it has answered the tap with that take, or if its `Cameras` lists the take with a front under three seqs further on. A statement is **disputed** unless every link in reach backs it.
A link that has sent no list on its present connection disputes all but the take that is playing. A disputed take gets the name only for want of another. It is fetched but not begun, and one that is playing stops after 6 s.
Replays, seeks and full names are never held up by a dispute.

1. For each new statement that is disputed or seems old, the phone sends every link a `Challenge`, at most once a slot. Its nonce is 16 bytes that no link can foretell.
   A link that connects later is sent the same one, if a take is still in question.
2. A link takes two a second on each path, after a burst of four, and keeps the newest of any others until its turn. At most every 50 ms it makes a hash tree of their nonces, and sends the root to its origins, with a stamp by which it knows their answers. A hash is the first 16 bytes of a SHA-256, and each pair is hashed in sorted order.
3. An origin lists its cameras' takes, each as a line `FEED/TAKE/SEQ/NAMED`. The take is in decimal, the seq is the one that it is filming, or would be had it not stopped, and `NAMED` is `true` if the short name stands for it.
   It signs the header of a part of the feed `/attestation`, whose bytes are the root's hash and then the list. That root is one more above the roots of up to 256 links. It answers 20 a second on each connection, after a burst of as many.
4. That **confirms** a take that has the name, for as long as its statement is under three seqs behind the listed one, counted on from the challenge's stamp. An answer to a later challenge replaces it. The phone checks at most two answers of each link for each challenge.

A phone that has been shown an expiry of its replay sends a challenge too, and another every 2 s. If the replay has expired at the link, that sends its root as an `Inquiry` (kind 89), which names up to 16 such replays.
For each that it has let expire, an origin adds the line `FEED/expired/TAKE/0/false`. That ends the viewing if it comes within 6 s of the challenge's stamp. If no origin can say so, the replay is as one that is lost.

A link has live video only while it hears an origin, so an honest one can get the answer. While the links agree and the statement is fresh, nothing is asked.
