# Under the race detector, a camera's colours could not keep up

`TestThePageSaysWhereInTimeItIs` failed in CI, and then in both of two runs alone. Its two feeds made 8 s of video in 10.

**Cause.** The detector checked each byte of `colourTable.apply`. In a profile, that loop and the detector's own code had over two thirds of the test's processor time.

**Mend.** That loop is not instrumented. The test is unchanged, and so is an ordinary build.
