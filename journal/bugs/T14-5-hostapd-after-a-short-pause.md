# T14-5: after a short pause of the locator, a phone stayed on its old radio

Found by a tester. A pause of up to 3 s could go unnoticed. Events that had waited through it were all dated at the wake, in any order.
The kernel now dates them, as it does RADIUS packets.

`TestAnEventOfHostapdIsDatedByItsArrival`.
