# Blackouts and rights

A buyer withdrew a camera as for an injury, and it was back in 2 s. Any ticket opened any feed, a cut was public at once, and one password did everything.

## Where a blackout lives

Only the last of these was built.

| Option | Finding |
|---|---|
| A record in the controllers' store, sent to edges with the revocations | It needs a majority to act, and leaves the origins free to cut the footage into a replay. |
| Origins refuse the camera | The desk goes blind, so nobody can see when to lift, and no override is possible. |
| A new entry in the origins' log, with a new message for edges | It would need its own file on origins and edges, its own proof, and its own way back to an origin that lost its disk. |
| **A cutoff of the camera, whose number says that it is a blackout or the lift of one** | All of that exists for withdrawals. No message changed, so no pinned simulation moved. |

A lift names its blackout, and copies join by union, so no clock orders them. Both count among a camera's cutoffs. A take carries how many it knew, so each ends the take, and no take has footage from both sides.
That costs the desk the rest of one segment at each, 0.8 and 1.2 s in two trials. Hiding ranges of seqs within one take would not, but origins would have to agree on the positions.

The ended take is hidden as a held replay is, and not withdrawn. An edge gives a withdrawal back to the origins, which would have deleted the goal that came just before the injury.

**One rule reads a clock.** An origin that hears late has gone on filling the old take, and only capture times can tell a cut where to stop.

## What confirms it

A majority's disks are not enough: an origin that is cut off with the encoder and some fans would play on. A lease would stop all live video whenever the controllers are down. To wait for every origin confirms nothing with one server dead.

But that origin's video comes from the encoder. So origins hand their marks to the encoder, and it brings them to all others. A blackout is confirmed when a majority has it and either every origin has answered, or the encoder has brought it back.
A standby in another room could feed the other origin just as well, so it must bring it back too. It sends no video, and carries marks with its questions.

Three evenings had 24 blackouts of one camera, each with 45 phones, a stock player that guessed names, and a cut across it afterwards. A random fault came before each and another during it: a server killed or wiped, an origin or an edge paused, a partition, both origins or the encoder restarted.
The evenings ran side by side on three cores, with the tests' own encoder.

| | |
|---|---|
| Confirmed | 24 of 24: in 0.01 to 0.07 s with both origins, and in 0.7 to 2.2 s without one |
| The last part that any phone got began | 0.07 to 0.50 s before the press |
| All 45 had new pictures after the lift | In 3.4 to 5.1 s |

**Wrong guesses.** Stock players were to wait as for a camera that is off the air. ffmpeg quit after 10 s, when the last playlist lapsed, so that now stands. The page's fans counted as stalled, so the page now rests. Apps and stock players still count.

**Not built.** A slate in the video itself, for stock players. It needs a take that no camera has filmed, in each camera's format.

## Tickets

Rights go by camera, and an angle by the camera that filmed it. Otherwise the replay of a goal would show the tunnel to everyone. A time also bounds the footage, or a fan could rewind into what was closed.
A ticket with no claim must go on working, so a camera is closed by the venue file, and not by the absence of a claim.

Lists have never needed a ticket, and 9,000 pages wait on one shared reply. A programme for each set of rights would be made anew at each change, and ticketing may give every fan other times.
So there is one programme, and a holder's version has a mask of what is left out. The edge keeps nothing for a ticket, and a change is still told as a difference.

Thumbnails at first needed none either, so the holder of a narrow ticket saw a still of every ordinary replay by leaving it out. A still is footage, so it now takes a ticket. The edge has just checked the same one
for that phone's connection, so this costs a digest. With open doors anyone can have an ordinary ticket, and none is asked for. Titles stay open: they are no footage, and a page lists them before it has dialled.

A phone that asks for what is closed is told nothing, since a new field in the status would be in every viewing. The page never asks, as its list lacks the feed.

## Drafts, logins and the log

A draft could not reuse the hold of twins, which origins clear by themselves. It has a field of its own that only rises.

A login is sealed with the sessions' key, so it needs no store and no rollout. The log of actions is not in the register, since every call of the console reads all of that. Nor is it in the origins' log, which is written whole at each withdrawal. Each origin appends to a file, and readers join them. That lost a line if one origin missed it and the other then lost its disk, so origins now [copy the file from each other](walk-test.md).

## Cuts that wait, and a watched folder

A cut waits by the cameras' time, since its caller's clock may be wrong. The first version crashed on a look that had decided nothing yet. The browser's test passed all the same, because the desk retries. It took the command to show it.

A download was at first of the highest rung that every segment had, and one cut across a blackout came out at 360p. Its last segment had lost the higher rungs when its take was refused. Those are now taken, and a switchable take changes rung for that segment alone.

A watched file's replay is named by its digest, so "once" is the origins' rule on names. A list of published files on the watcher's disk would be lost with that machine. A quiet time alone cannot tell a paused writer of MPEG-TS from a finished one, so the kernel is asked too.

## A camera with a standby, after a lift

Tried last, with two real encoders that pass a file through (three blackouts, no leak). Each mark ends the take, so both encoders find the camera silent and
take it, and the seqs that they had kept were refused as too old: fans saw five takes in the 11 s after a lift. `Air.Marked` leaves those seqs out, and it is
now two or three. What is left is the seq that is being filmed at the mark. To be rid of that, `turns` should not count a mark's gap as the other's silence.
