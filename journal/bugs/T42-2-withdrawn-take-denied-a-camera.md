# T42-2: a cut-off edge denied a camera that had once been withdrawn

Found by an independent test. An edge that restarted while it was cut off answered 404 for a camera that was on the air, and not 503.

**Cause.** It had the withdrawn take on its disk, and so took the short name for one that it knew.

**Fix.** A camera's removed take counts only for its full name. While an origin is away, a withdrawn camera's short name now gets 503 too.

**Test.** `TestAWithdrawnTakeOfACameraSaysNothingOfItsNext`.
