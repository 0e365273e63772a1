# N-phone-84: the phone's tests failed as 32-bit code

Found by an audit of the journal: 23 tests of `core/phone` failed with `GOARCH=386`, so nobody knew whether apps on 32-bit phones were sound.

## Cause

They are. Those tests also run an edge, whose cache took three fifths of 1 GB by multiplying first, and so kept one segment. Its governor and its ledger multiplied two rates too. Edges are built only for 64 bits.

While this was traced, a new constant of 53 bits in `core/proto` kept the client from compiling for 32 bits at all. It was never released.

## Fix

None of those products overflows. `make mobile` runs those tests as 32-bit code, and `TestItCompilesForPhonesOf32Bits` is in `make test`.
