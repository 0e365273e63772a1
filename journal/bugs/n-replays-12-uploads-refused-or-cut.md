# N-replays-12: uploads were refused, shortened or dropped wrongly

Found by an independent test of the origins, and one of their API (T34-8). Seq 1900 got a final 409. A refused part made 6 s into 4.2. Rungs that were sent 35 s apart all got 202, and nothing was published.

**Cause.** A camera's limit on leaps applied to replays. The end was set before the seq was checked. Waiting rungs were dropped in silence.

**Mend.** The limit is for cameras, the end is set with the seq, and the next rung of a dropped seq gets 412.

`TestAnUploadMayLeapOverAnHourAhead`, `TestARefusedPartDoesNotShortenAnUpload`, `TestAnEncoderIsToldOfRungsThatWereDropped`
