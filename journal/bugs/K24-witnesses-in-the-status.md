# K24: the status hid faults of witnesses (also K4)

An audit of the manual found that the status showed witnesses only as its own controller saw them, and that one machine with two host names silently counted twice.

**Fix.** Controllers tell each other whom they miss, and compare the addresses at which they reach the witnesses. Either is a warning in the verdict.

**What is left.** N-witness-1: the machine still votes twice until it has one name. These were weighed, and not built:

- To refuse its second vote ends all drains in a venue of one or two machines with a name for each node.
- To count fewer witnesses lets controllers that resolve names differently use quorums that do not meet.
- A boot id would also find two addresses of one machine, but is shared by containers that are restored apart.

N-desk-11: `can-stop` still cannot see that an edge misses some subnets. No phone of those dials that edge until its link moves there, so there is nothing to see. A drain tries it safely.

**Tests.** `TestBugTheStatusShowsAWitnessThatAnotherControllerMisses`, `TestBugTheStatusShowsTwoWitnessesOnOneMachine`.
