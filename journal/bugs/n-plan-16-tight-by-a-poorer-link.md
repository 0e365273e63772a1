# N-plan-16: a link that only just misses a lower rung makes higher grants tight

The change below mended it in v0.5.3.

## How it showed

One of 600 unseen ordinary evenings broke promise 5: `any-night` 52587, with 374 seats on six full links, 1% loss and round trips of up to 90 ms. No fault was near.
In a scene of 1.2 to 1.45 times nominal that lasted 20 s, the hall's median time in hand fell to 0.3 s, and one fan waited for 1.3 s. Two other networks held.

## Cause

A phone may go one rung under its base unless its grant is [tight](f-c-thin-paths.md), which says that the next rung might be fair for it. For that the solver asks of each link how high it might raise its viewers (`mayReach`, in `solver/floor.go`).
But it has already cut each viewer's hope to one over its base. So a link that might just raise its own viewers by one rung seems able to reach the top of the ladder.

On that evening, four links' viewers had a base of 1 and only just missed rung 2. The other two links' viewers had a base of 2, with rung 3 far out of reach. Those of them who also reached one of the four were told that they were tight.
So they kept to rung 2 for 13 s while their links asked for rung 1, and the links ran out of slack.

The fan's last step was like [N-phone-32](n-phone-32-rescue-idles-main-path.md)'s. With its main link jammed, a rescue moved its parts to a path that read twice what it carried.

## What was tried

Cutting the hope only after it has been counted mends the test. It moves one line of `lowerHopes`:

```diff
-		n.hopes[i] = min(n.hopes[i], v.base+1)
 		bitrate := float64(n.rate[plan.FullSpeed][v.rung])
 		for p := range v.paths {
 			n.hoped[v.link[p]][n.hopes[i]] += float64(v.share[p]) / bitrate
 		}
+		n.hopes[i] = min(n.hopes[i], v.base+1)
```

| | As it is | With that |
|---|---|---|
| That evening: steady waits on three networks | 1 | 0 |
| Its median time in hand, 10 s into the scene, on the first network | 0.4 s | 1.4 s |
| Its quality there | 0.823 | 0.833 |
| Wild nights 53001 to 53400 that break promise 5 | 24 | 27 |
| Their steady waits | 152 | 156 |
| Their segments needlessly two rungs under fair | 26 | 30 |

So it mends that evening, but no wild night. Of the three more that break, 53033 and 53100 have one wait each, and 53021 has four such segments. Each is one run, and none was traced.

On wild nights 7001 to 7150, at v0.5.3, the same seven broke with it and without. Steady waits fell from 25 to 16, and segments needlessly two rungs under fair rose from 2 to 6.

## Cost

Fewer grants are tight, so a few more segments go two rungs under on extreme evenings.

## Tests

`TestALinkThatMissesALowerRungDoesNotMakeAGrantTight`.
