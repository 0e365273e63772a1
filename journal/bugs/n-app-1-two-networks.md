# N-app-1: an app with two networks asked over the dead or unserved one

Found by an independent test of the clients and the locator. After the Wi-Fi died, a tap hung for 15 s and got 502, and a change of rung lost 4 s. With cellular on no link, the app could not open.

## Cause

One pool of connections stayed on whichever network had connected first.

## Fix and cost

Each network has a pool. A request goes over the one that answered last, and over the next if that fails, is refused as unplaced, or takes 0.2 s. A slow request is therefore made twice.

## Test

`TestEachRequestTakesARadioThatWorks`
