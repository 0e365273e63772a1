# Hashing every byte once

**The problem.** A phone hashed each piece against its digest, and then the joined segment against the segment's. In a
profile of a full house that was 4.4 of the crowd's 15.9 cores, the largest single cost in the drill. A real phone pays it in battery.

**Options.**

- **Hash only the whole, and the pieces when it fails.** It needs no new format. But a corrupting link is found only when
  the segment is complete, which is when there is least time to fetch it again. Not built.
- **Hash only the pieces.** Then nobody computes the digest by which origins and records name a segment. Not built.
- **Publish SHA-256's inner state between pieces** (`67c2bdf`). A piece is checked by carrying the hash from the seam
  before it to the seam after it. Pieces can still be checked alone and in any order, and the checks add up to the segment's own hash.

Hashing fell from 4.4 cores to 2.3, and an origin's halves too. A manifest grew from 0.6 to 1.1 kB, since a seam cannot be
shortened as a digest can: 0.1% of a typical segment. Pieces are now whole blocks of 64 bytes.

**What is given up.** The second pass also covered bytes spoiled in memory after their check. The drill's crowd hashes
afresh one segment in 16, and every one that a corrupting link had a part in. With only the first, a
viewer that checked nothing showed 22 of its 104 wrong segments in the records. The simulation and the witness compare every byte. WebCrypto cannot start from a seam,
but the player already used a library.
