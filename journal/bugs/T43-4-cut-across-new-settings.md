# T43-4: a cut across a change of an encoder's settings did not say where its end was

Found by an independent test of the cameras.

**Cause.** A replay has one set of headers, so the shorter piece becomes a further angle. Only the origin knows that, and it added no lack.

**Mend.** It does, and the manual names such angles.

`TestFootageWithOtherHeadersBecomesAFurtherAngle`
