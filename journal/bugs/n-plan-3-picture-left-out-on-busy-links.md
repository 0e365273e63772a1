# N-plan-3: on ordinary evenings, fans who had never stalled lost picture

## How it showed

After the fix of [N-check-1](n-check-1-live-viewing-stays-behind.md), the slowest 1% waited 0.2 s or more on every full evening, with no stall to account for it.

| Simulated, 900 seats on 6 links | Wait p99 before that fix, s | With it | Now | Quality before | Now |
|---|---|---|---|---|---|
| `herd` | 0.056 | 0.219 | 0.057 | 0.935 | 0.934 |
| `lossy-night` | 0.186 | 0.288 | 0.182 | 0.881 | 0.879 |
| `match-night` | 0.314 | 0.220 | 0.069 | 0.928 | 0.926 |

Each is one run. Match night's figure also depends on whether a few fans stall when links fail: five did for over a second in the first run, one in the second and none in the third.

## Cause

About one tap in eight begins up to 0.3 s further behind the camera than the venue allows. A viewing played faster only with half of its aim in hand, and a busy link sends each part only its slack
before that plays, which is often less. After five segments the viewing left out a part or two, and picture that no stall has earned is a wait. Those fans had about 1 s in hand, and paths many times their bitrate.

## Fix

A link sends by deadline, so it keeps its slack for a viewing that plays faster too. One that has been stuck for five segments now plays faster with a quarter of its aim in hand, if its paths carry a quarter more than it needs,
until it is just within what is allowed (`catchUp`, in `viewing.go`). It leaves out picture beyond its stalls only if it cannot do that.

## Cost

Such a viewing takes a tenth more of its links for a few segments. One on a full path still leaves out picture.

## Tests

`TestFansOnABusyLinkCatchUpWithoutLeavingOutPicture`.
