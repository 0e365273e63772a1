# X6: links that each asked for their allowed signatures could together take the cameras off the air

Found by the review of v0.4.0, at 2,500 links. Each connection could have 20 signatures a second, and nothing bounded the sum.

A limit on the sum would starve honest edges. Instead the origin does what an edge does for its phones: it puts up to 256 nonces under one root, and signs that.
Rounds are 10 ms apart, and connections take turns. So 2,500 edges cost at most 200 signatures a second, in two queues, and not 50,000. An answer has up to eight more hashes.
The figures follow from the constants. No trial with 2,500 real connections was repeated.

**Tests.** `TestThousandsOfEdgesGetFairSharesOfBoundedRounds`, `TestOneSignatureAnswersSeveralEdges`.
