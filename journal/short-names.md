# What a short name may touch

Two replays can share a short name: origins that were apart each made one, or a backup brought one back. Testers found both faults below.

## Withdrawals

The client sent the short name to every origin, and each resolved it by itself. A check beforehand compared the answers that came within 0.2 s.
A later origin was not compared, but still got the name, and deleted its own replay. A repeat did the same with no delay at all, since the first origin's 410 named no take.

| Option | |
|---|---|
| Wait longer | It only moves the limit, and each withdrawal beside a dead origin pays for it. Not built. |
| Need every origin's answer | A withdrawal must work with one away. Not built. |
| Send the name only to those that answered | A late origin with the same replay would keep it, and a name can change between two calls. Not built. |
| Look up with `GET /v1/feeds/NAME` | That gives the later of two confirmed replays, which an operator who repeats a withdrawal after a restore does not mean. Not built. |
| **List the name's takes, pick one replay, and send only full names** | The wait now decides only between refusing and withdrawing one. |

- The list is `GET /v1/feeds?name=`. Earlier releases ignore the query and list all, which served with one origin of v0.5.0 and with two. They list no removed take, so a repeat there can still reach a second replay. Those before v0.5.1 give no cut's key, so two takes of one cut need a full name.
- Each origin is asked again after it has withdrawn. A late one thus removes its own take of the same cut, and the answer names any other replay that it keeps.
- A camera must go by its short name, since that covers takes which no origin knows yet. It is sent with `?live`, which refuses a replay.
- It costs two more round trips, and 0.5 s in place of 0.2 beside an origin that is down.

**What cannot be known.** With one origin away, a name means the replay of the other. If the operator meant the absent one's, or repeats the command once the origins have changed places, another replay goes.
That cannot be told from an ordinary withdrawal beside a dead origin.

`TestALateOriginKeepsItsOwnReplayOfAWithdrawnName`, `TestARepeatedWithdrawalDoesNotMoveOnToAnotherReplay`, `TestACamerasWithdrawalLeavesALateOriginsReplayOfThatName`, `TestANameOfTwoReplaysIsNeitherListedNorEdited`

## Angles

Each angle settled its name by itself. So after a restore `g2` was tonight's replay, and `g2.bench`, which tonight's lacked, was the backup's.
`media.Resolve`, by which origins and edges read every name, now denies an angle its short name if another replay has its lead's. The gateway already went by the lead, and the fans' list gives angles by full names.
The name stays taken, so `kestrel publish` refuses it.

Our first rule was wider: no short name unless the lead has its own. That also took settled names from the angles of rivals, where no replay has the name and nothing is mixed up. It failed 12 of the origins' 75 simulated runs with angles.
The narrower one failed 1 of 1,500, seed 578, in which an origin with an empty disk used a name again. There the judge demanded the fault itself: that every settled angle has its short name. It now demands that such an angle does not.

`TestAnAnglesShortNameFollowsItsReplays`, `TestAnOldReplaysAngleDoesNotGoByTheNameOfANewerReplay`

## A call that outlives its answer

`TestAShortNameOnlyHoldsItsReplayWhileNoRunningNodeCanKnowOfAnother` failed in one run of three of the whole suite, and in none of 288 by itself. We first took it for a stale word from one origin that hid the replay at an edge, which was wrong.
With random pauses of up to 120 ms in the edge's reading of news, it failed 5 times in 350, and a trace showed the replay as withdrawn. It was a loss.

A withdrawal goes on calling an absent origin for 8 s after its caller has the other's answer. Here the origin returned, the operator withdrew the rival and offered the held replay again, and only then did the first call arrive. It found no rival, and deleted the replay.
An operator's word that a replay is a play of its own now refuses any call that came from a short name.

`TestALateCallForAShortNameSparesAReplayThatHasBeenOfferedSince`

## The exact rules

[The manual](../docs/replays.md#expiry-and-withdrawal) says what to rely on. These are the cases behind it, as of v0.6.0.

A withdrawal takes effect at once. It is **confirmed** when a majority of the controllers have saved it too, and until then the command and the console say "not yet confirmed". It reaches them by itself when they return. To check, repeat it with the full name.
An origin that starts asks a majority of the controllers before it offers the replays on its disk, so a confirmed withdrawal holds however old that disk is. With no majority it waits 3 s, and for every other origin. Cameras and new cuts never wait.

A short name withdraws one replay at most. An origin that is away or slow keeps any other replay of that name. If the replay was made while an origin was away, that one may have used the name too:

| While that origin is still away | The short name |
|---|---|
| The controllers or an edge know of another replay of that name | Is refused, with both full names |
| A majority of the controllers know of none | Withdraws the replay |
| There is no majority | Only holds it, and deletes nothing. It keeps only its full name. |

The controllers cannot know of a cut that was made with no majority, as on a server that was cut off. The short name then deletes the replay that is listed, with a warning. The other is held when its origin returns.
If only an absent origin has the replay, give its full name: `kestrel replay` printed it, as does `printf 'goal-1~%012x' TAKE` with the `take` from `/v1/feeds?all`.

A cut that is repeated while an origin is away can leave two takes. They are listed, counted and edited as one replay.

| The request | Fans get | Withdrawing it |
|---|---|---|
| Gave the time of its end | The longer take | Deletes both, once the origins meet |
| Ran up to now, or had relative marks, and was repeated within 5 minutes | The later take | Deletes that one, and **holds** the other |

Without a `key`, a cut is no repeat of one that was confirmed and that it shares no footage with. Both are listed.

A held replay stays on disk, but is not listed and does not play. Any cut that was made while an origin was away is held if it later meets a withdrawal of its name, since it may be the withdrawn play.
`kestrel replays` warns of each. An angle can be held alone too. Give the full name to `kestrel withdraw`, or to `kestrel offer` if it is another play. Otherwise it expires in its turn.
