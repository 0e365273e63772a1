# Statements and challenges

An edge can withhold or repeat what origins sign. These rules came from [old footage shown as live](bugs/s7-old-footage.md), and from the bugs that followed its fix.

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

## The origins' time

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

## Challenges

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
