# Time in hand

**This design has been [replaced](parts.md).** It fetched whole segments. `7725995` holds it.

**The problem.** With honest links, a live tap in a take's first 2 s finds one segment and starts there. Each later one is
then published only just before it is due, so the phone never had time for more than the lowest rung, under a grant of 2.
`TestALiveViewingFollowsARestartOnce` had failed on this, and had been given an exemption for such taps. A camera that
falls behind does the same to a viewing that began well.

Segments come at the rate at which they play, so time in hand can only be bought with wait. These were weighed, and only
the last was built:

| Option | Why, or why not |
|---|---|
| Start only when the take has two segments | It costs 1 s on average and up to 2 s, whether the fan needs it or not, and does nothing for a camera that falls behind. |
| Fetch the granted rung, and let it be late | The stall leaves no margin, so the next segment is judged too late for that rung again. |
| Put off the request | The fan is then waiting, so that segment comes at the lowest rung. |
| Move the due time, and hand the segment over when it is whole | A real player shows it at once, and the phone believes in a buffer that is not there. |
| **Move the due time by what the rung needs, and hold the segment back** | Only a fan who lacks the time pays, and the segment is at the granted rung. |

In the test's hall, of 15 taps spread over a take's first 2 s, the four in the first 0.5 s paused once, for 0.6 s, and the others not
at all. All played the granted rung from the second segment.

A pause is at most 0.6 s and never follows straight on a stall, so that the two do not add up to over a second. One late
publication, as when an origin stops for a moment, makes none.
