# Tracks

Until v0.6.0 a part was 200 ms of every rung at once, and each rung had the sound inside. So the lowest rung waited for the highest, a take could not lack a rung, a second commentary needed a second ladder, and no delay could be under a few parts.
Names, signatures, the ingest API and the disks all had that built in. They were changed together, once.

## What a track is

| Option | |
|---|---|
| Free names, with a table in the description | A phone could not check a part before it had the description, which costs a round trip at each tap. |
| Sound as a feed of its own | Two statements, takes and windows that must agree, in every cut and withdrawal. |
| **One number, with a range for each kind** | A rung's number is its own, so plans, wishes and stored names stay. A set of tracks is one word. |

The number gives only the kind. Label, language, role, codec and rate are in the description, and origins sign the part of it that never changes as the take's *layout*. Titles, dates and holds change, and are left out.

## When a part exists

With a statement for each track, phones, playlists and cuts would each need a rule for sound that has no picture. Instead rung 0 and the side tracks are the *base*, and a part exists once the base has it. Statements are as they were.
The price is that a late commentary holds up the picture, so one encoder must send the whole base.

Higher rungs are published, copied and announced each by itself. An edge tells a phone which are missing. That is not signed: it can only lower a rung, as an edge always could by sending slowly. The phone reports its highest usable rung, so the plan gives the rest to others.

Rung 0 is required, since all of the system falls back to it. A take with no picture has its sound there.

## Sound on the way to a phone

| Option | |
|---|---|
| Pieces and wishes of its own | Twice the messages, and a second deadline to rescue. |
| Joined to the picture by the origin | Each commentary times each rung is signed and cached. |
| **Whole, in the piece with the picture's first slice** | No more writes. It costs a signed header of about 150 bytes in each part, and a second signature to check. |

The picture's header names the take's side tracks, so an edge cannot leave the sound out unnoticed.

Players get one stream with two tracks: the rung's init segment joined with the sound's, then the sound's chunk and the picture's. So the page keeps one source buffer, and stock players one playlist. The origin signs the joined init segment.
[Commentaries and captions](commentaries.md) has how players pick the others.

**A rung with its sound inside stays legal.** Old replays and other makers' encoders have it. It is simply a take with no side tracks, and takes the same path. Splitting stored replays would have rewritten every byte, for nothing that a fan can hear.

## Part length

A take has 10, 20, 40 or 50 parts in a segment, and each header says so. Segments stay 2 s, since plans and key frames go by them.
Cuts, doubts and the APIs' `end` still count in steps of 200 ms, so that angles of different cadences line up and stored numbers keep their meaning. Time-outs that borrowed the part's length have constants of their own.

A tap does not know the cadence. It wishes in tens, and the edge maps each part to the wish for its time, which saves a round trip.

A header with ten parts and no side tracks keeps format 5. Edges have signed withdrawals on disk, and could not sign them again.

## The disk

Descriptions are rewritten with a new magic, one atomic rename each, so a migration can stop anywhere. Old segment files are read as they are.

A new extension was the first plan. It was dropped because operators' backup commands copy `*.kestrel`, and would have stopped copying replays. The magic keeps old releases from misreading just as well.

Replays used to be signed again for a longer ladder. An added rung is now simply missing.
