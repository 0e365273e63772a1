# A report that counts late viewings, or says that it cannot

**The problem.** A tally had no date, so a controller took its arrival for one. An edge that had kept viewings through an outage could only repeat them into the present. It therefore dropped them at a new event, after 15 minutes, and beyond 32 for a fan. They also died with its process. No report said so.
For the same reason a viewing's start was given a second's tolerance, and one that began in the second before a new event moved into it. And a backup that came after its event had closed could not be joined ([T54-8](bugs/T54-8-late-restore-of-a-report.md)).

## Options

| Design | Outcome |
|---|---|
| The event's number in each tally | Not built. An edge that is cut off from the controllers may be cut off from the origins too, and then names the wrong event. It gives no period, and no peak. |
| **Each tally's age** | Chosen. With the batch's own clock reading it dates the tally with no shared clock, also at a controller that was paused. The ledger already divides events by time. The rules for dropping at a new event, and for waiting to hear origins, are gone. |
| Keep the tallies on the edge's disk | Not built: a second stored format, for a double fault. The disk has only the times, so that the report can name them. |
| Doubt every silence of an edge | It would doubt each plain death for good, which loses nothing. So a silent edge is a doubt only while it is silent, and for an hour at most. |
| Keep a closed event's viewers' numbers for the backup | Numbers alone give the fans, but not the minutes of a viewing that spans the loss. |
| **Wait for an edge or a backup as for an absent controller** | Chosen. That mechanism was there: marks stay unfolded, and the event stays open. A ledger remembers when it started empty, so an event that began earlier awaits a backup. |

## What was found on the way

- A fan who came and went within a cut of ten minutes would have counted for one, since a ticket's allowance runs from its first mark. So an edge keeps each viewer's first tally too.
- A link that had moved to another edge was deleted with the viewings that it still kept.
- The first run with real processes doubted a plain death. A link with no grants backdates its plan, and so took itself for cut off for good: it had never repeated its viewings at all. Tallies now go by the edge's orders.
- A controller folded everything when it stopped, for the sake of rollback. A restore begins with a stop, so that made the two counts overlap.

## Cost, and what is left

While an edge is away, controllers keep marks as they do for an absent controller: up to 400,000, for up to an hour. [That cost](report-from-facts.md#cost) was not measured again.
An edge that is cut off and then loses its disk, or never returns, leaves no lasting doubt. Nor does a power cut of controllers and edges together, which loses up to 15 s. Where the origins lose their disks too, there is no event to show that a backup is awaited.
