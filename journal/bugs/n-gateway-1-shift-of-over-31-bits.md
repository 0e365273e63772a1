# N-gateway-1: an app on a 32-bit phone lost a camera whose HLS numbers had passed 2^31

Found by reading, when the client failed to compile for 32 bits. The gateway then could not read the camera's init segment, or began its numbers at 0.

**Cause.** Shifts add up. Three changes from an encoder that counts by Unix time to one that counts from 0 are enough, and the gateway kept the shift in an `int`.

**Mend.** It keeps 64 bits, which HLS allows. Lowering the shift at the origins was not built: an edge lists a standby by the old shift a moment before an origin names it, so numbers would go back.

**Test.** `TestAShiftOfOver31BitsIsPassedOn`, as 32-bit code, which `make mobile` runs.
