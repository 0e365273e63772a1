# With no controller, fans stayed at an edge that had no video

Found by a tester. The edge still answered, and no plan could name another. Every other edge asked to be left, as a guest.

A guest now asks that only while a fresh plan names another sender. A phone whose edge has no plans and asks to be left takes any that does not.
The test is `TestWithNoControllerAPhoneLeavesAnEdgeThatHasLostTheOrigins`.
