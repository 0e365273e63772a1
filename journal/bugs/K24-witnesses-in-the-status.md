# K24: the status hid faults of witnesses (also K4)

An audit of the manual found that the status showed witnesses only as its own controller saw them, and that one machine with two host names silently counted twice.

**Fix.** Controllers tell each other whom they miss, and compare the addresses at which they reach the witnesses. Either is a warning in the verdict.

**N-witness-1 is mended in part.** Where controllers have reached four addresses or more, a second answer from one address counts only once a quorum of the addresses has answered. Each quorum is still one of the names, so controllers that resolve them differently agree. `TestAMachineWithTwoNamesMakesNoQuorumSmaller`

That costs such a venue the spare witness that it only seemed to have. An independent test found that `can-stop` and the manual still counted names (T62-1): both now count addresses. With every absent witness in `--without`, it says yes as before. `TestCanStopCountsAWitnessWithTwoNamesOnce`

The rest is open:

- Three machines have no quorums that can spare one and have two in common. To refuse the second vote there ends all drains when one is down. A fourth machine would do, but only the venue file can add a witness for every controller at once, and it hides that one is needed.
- Two addresses of one machine look like two machines. A boot id would find them, but is shared by containers that are restored apart.
- The witnesses' word on plans, when controllers resume, is still counted by names.

**N-desk-11.** `can-stop` cannot see that an edge misses some subnets. No phone of those dials that edge until its link moves there, so every node hears the same whether or not it could. An answer that does not move fans is therefore wrong in one of the two cases.
The other wrong answer was tried, in "operator: try sparing no edge with fans until it is drained". It refused a healthy venue for as long as fans watched, which breaks scripts that follow the manual, and `TestCanStopWantsPhonesToReachTheOtherEdge`. A mend needs phones that probe the other edges, and stock players cannot. A drain tries it safely.
That refusal is now the rule (v0.6.0): a wrong yes costs fans their picture, and a refusal costs a script one command, which its message names. It replaces the test of whether the other edges had any phones. `TestCanStopSeesThatSomeFansReachNoOtherEdge`

**Tests.** `TestTheStatusShowsAWitnessThatAnotherControllerMisses`, `TestTheStatusShowsTwoWitnessesOnOneMachine`.
