# T21-1, T21-2: a server that was cut off called the venue dead, and denied a report

Found by a tester, who cut one server (a controller, an origin and an edge) from the others while the operator still reached it. All 12 fans played on.

| It said | Cause | Now |
|---|---|---|
| "No leader", "8 cut off", "edge down: e1, e2"; and `can-stop` believed it | A minority doubted itself only if its edges were getting plans. But its one edge was cut off with it, and so was no witness. | A minority that misses any edge vouches for neither the leader nor the hall. It still says that its own edges get no plans. |
| "No camera is on the air" | Its one origin was cut off too. | "Not known yet" while the controller doubts itself and an origin is silent. A majority says "at the origins that answer". |
| "No report goes back so many events" | The 404 came before the doubt, and the client stops at a 404. | 503 while any controller is unheard. |

Among answers that all had doubts, the client also took the one with the most minutes, though that could be of an older event. It now takes the latest event.

**Options, reasoned and not built.** Doubting only when a minority of the edges is heard would keep the figures in more faults, but would still call the other
side's edges down and their fans cut off. Letting a majority deny a report is wrong when one controller alone counted an event.

**The price.** When two of three servers really are dead, the last says "not known" too. It cannot tell the two apart.

**Tests.** `TestTheVerdictIsTrueInAFault`, `TestACutOffServerDoesNotSayThatTheCamerasAreDead`, `TestAReportThatAnotherControllerMayHaveIsNotDenied`,
`TestALongerReportOfAnOlderEventIsNotPreferred`.
