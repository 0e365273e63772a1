# T60-1: a player that was opened just after a camera's withdrawal quit

Found by an independent tester. For the 2.3 s until the next take, the edges and the gateway answered 404, and ffmpeg ended.

**Cause.** Only a media playlist that some player had been given stood in for the camera.

**Mend.** An edge holds a request for any playlist until the camera is back, for up to 6 s from its last listing. The edges also mark the 404 for a withdrawn camera's short name, and the gateway then asks again for 6 s. A 503 would not do, since ffmpeg does not open a playlist twice.

An independent check of the promises then found that an edge which starts within that gap still answered 404, since it has had no listing (C-1). Such an edge now holds the request if it knows a cutoff of that camera.

**Cost.** The gateway cannot tell how old a withdrawal is. So it takes 6 s to deny a camera that has ever been withdrawn and is not there. So does an edge that has not seen the camera since it started.

`TestAPlayerThatIsOpenedJustAfterAWithdrawalWaitsForTheCamera`, `TestAnEdgeThatStartsJustAfterAWithdrawalWaitsForTheCamera`, `TestAPlayerThatIsOpenedJustAfterAWithdrawalWaitsAtTheGateway`
