# W1, W3, W6: a cut was not of the play that was asked for, and did not say so

Found by the review of v0.4.0. [The design](../cut-of-an-interval.md) has the cause and the options.

| Fault, on real processes | In the review | Now, in one run |
|---|---|---|
| The lead's encoder is cut off for 12 s, and 16 s are cut | Every angle lacked 9.5 s, with no word | The lead lacks the 4.0 s that never arrived, and says so. The other angle is whole. |
| It restarts | Every angle lacked 12.6 s, with no word | The lead lacks 1.1 s, and says so. The other angle is whole. |
| It has been dead for 45 s | Its old footage was confirmed | The camera that films leads, with a warning. |
| It dies or restarts while its date is provisional | Dated 1.1 s late, with no word | Still 1.1 s late, since nothing can tell the right date. The answer says that it is a guess. |

The author found these siblings while reading the code:

- A cut that waited for a late camera let its start leave the window. It gave up for that reason only while it waited for a date.
- The fan page limited every angle to its lead's length, so footage that only another angle had could not have been reached.
- With all cameras dead, the desk's live picture stood still, and one press cut up to that picture.
- Origins forgot a replaced take after 30 s, even with a longer window. A tester found that too (`TestAReplacedTakeCanBeCutForAsLongAsTheWindowIs`).

Two tests had pinned the faults. One wanted no warning of a date that never became final. The other cut the last 8 s of cameras that had stopped seconds earlier.
