# N-rights-2: an origin that restarts just after a lift refuses footage from after it

**Found by** the repeated check of the promises. It is open.

An origin was down at a blackout's lift, and restarted a second later. 5.7 s after the lift the main encoder took its feed back from the standby, and sent from 5.4 s back. That origin refused the take, and the feed changed take three times in a second.
So 0.6 s that was never blacked out reached no fan, and a cut said that it had been blacked out. Nothing leaked.

**Cause.** `Catalog.Begin` takes a cutoff to be no older than this life's knowledge of it, since no clock may decide that. That errs on the side of hiding.

**No mend was tried.** The other origin knows the cutoff's age by its own steady clock, and could pass that on. It changes what origins tell each other, and a mistake there would show footage that was blacked out.
