# T21-4: fans with no picture vanished from the status of a venue with edges

Found by a tester, with 30 phones on three links. [W11](W11-figures-in-a-fault.md) was mended when a link was a process. Its return then meant that the fault
was over, and its silence told a new controller that it had missed something. A shared link is alive whenever any edge is, and so says neither.

| Fault | It said | Now |
|---|---|---|
| A link goes to an edge that its 10 phones cannot reach, or the edge of a dead access point restarts | 0 cut off after 15 s | They stay cut off. Only phones show that a link works. |
| Half of a link's phones lose it | "All is well" after 30 s | Those who fall silent together are one outage. A crowd's lasts until most of that crowd is back. |
| An access point is dead, and a controller restarts | "All is well" for good | A controller that was stopped, paused or cut off copies the outages of one that was not, and gives that one's count until then. |
| Any of these | The link is `up` | It is `unreachable`, or is named as out of some fans' reach. |
| `can-stop` of a link whose fans have no other | Yes | No, for a shared link. |

**Options, reasoned and not built.**

- Counting every silent fan for 15 minutes needs no idea of a crowd. But each fan who walks out of range with the video on would make the verdict bad, all night.
- Taking the largest of the controllers' counts is one line. But one that was cut off counts those who left meanwhile, and would spread that. And a rolling restart would still lose the count.
- Storing outages with the plan would outlast a restart of all controllers at once, but would put a stand's viewers into a commit at the worst moment.

**A wrong first version (T23-3, found by another tester).** It called a crowd cut off that had hung up just before its link moved, or while all controllers were
paused. That misjudgment was old, but had healed in 15 s, and now lasted. A hang-up is now noted when the edge tells of it. Those whom a deaf controller loses are
no crowd. And a crowd that went with its edge is let go once phones reach that edge again.

**What stays unknown.** The size of a crowd (three, and a tenth of the link, within 3 s) is reasoned, and not measured in a hall. Fewer who lose a link that others
still reach are taken to have walked away. A crowd of which half go home during the fault counts for the whole 15 minutes, and so can one that hangs up as its edge is killed. Fans who hang up while no controller hears their edge count for 15 s after it is heard again. If all controllers restart at once, the count is lost.

**Tests.** `TestFansStayCutOffUntilSomethingShowsAWayBack`, `TestFansWhoAreCutOffOutlastARestartOfEachControllerInTurn`, `TestAControllerThatRestartsLearnsWhoIsCutOff`,
`TestACrowdThatHangsUpIsNotCutOff`, `TestTheVerdictIsTrueInAFault`, `TestASharedLinkThatIsAFansOnlyOneCannotBeSpared`.

**T23-5.** The next tester cut a server off for 10 s. When it returned, the others missed its edge for a moment, so all three had a gap, and all copied the count of the one that knew of the most fans. That was the one
that had missed every hang-up. The smallest gap now wins. `TestAControllerThatWasCutOffDoesNotOverruleThoseThatMissedAMoment`

**T24-2.** That was not enough if the others were paused too, since a gap's size does not say when it was. An outage that began in a controller's own gap is now doubted wherever it is copied, and ends 15 s after its
link is reached, or its silent edge is back. We first doubted only those of a silent edge, and 3 runs of 4 still had 10 false ones. `TestFansOfAnEdgeThatWasUnheardInAGapAreLetGoWhenItIsHeardAgain`
About one run in four then still counted 20 fans, and rightly: the rig's cut had taken every fan off the network, since its bridge had no address of its own. With one, 12 runs of 12 count none.

The rule has since been [simplified, and told of goodbyes](../fans-who-leave-in-a-fault.md).
