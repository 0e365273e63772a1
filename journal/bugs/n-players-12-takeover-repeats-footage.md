# N-players-12: stock players saw up to 4 s again when another encoder took over

Found as a lead by two independent tests of the cameras.

**Cause.** The playlist went on at the next number, but two encoders need not give one instant one seq.

**Mend.** At a change of take, an edge leaves out segments that were filmed before the end of its last playlist, but never the newest.

**Cost.** Players can skip up to 2 s instead. A later encoder that begins with a backlog still repeats that, since its newest segment is old.

`TestTheEncoderThatTakesOverRepeatsNoFootage`
