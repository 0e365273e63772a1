# The Go client keeps video where it read it

A drill's crowd is 9,000 real clients that take 16 Gbit/s, and it must leave most of the machine to the product. With parts
the client no longer knows a segment's length beforehand, so it cannot join pieces in one buffer as they come. The phone's core
keeps slices of the messages that it is given. Left at that, the crowd would make 2 GB of garbage a second. And each part has a
signature, at 60 µs: 45,000 of those a second are 2.7 cores.

## Buffers

| Option | |
|---|---|
| Copy each piece out of a shared read buffer | One more pass over every byte, and the copy still needs an owner. Not built. |
| The core says when it drops a piece | Every place that drops one must remember to, and a slip plays another viewer's bytes. The simulation and the browser have no use for it. Not built. |
| **Count each buffer's bytes as they are played** | A buffer goes back to the pool when all its video has been handed over. One of which the core dropped anything is left to the collector. A slip costs only garbage. |

A WebSocket reader does not tell a frame's length, but each message starts with its own. So the client reads message by message,
each into a buffer of the next power of two. The price is that `OnPart`'s bytes are good only during the call.

## Signatures

A process remembers the headers that it has opened, with the keys that opened them. That also serves one real phone, which gets the
same header with every slice of a part. So it is in the client, and the lab needs no hook.

## What is left

One crowd process of 300 phones, on a machine that was 97% busy, one profile of 20 s:

| | Share |
|---|---|
| SHA-256 | 18% |
| System calls | 18% |
| Copying | 9% |
| AES-GCM | 7% |

Neither the collector nor signatures were among the 70 costliest calls.

The crowd still makes about 20 kB of garbage a second for each phone, and holds 0.85 MB for each on `bad-night`. That was half of
the heap that a crowd process touches beforehand, and it collected at twice the live heap. So it grew into untouched pages, and
in two drills on a busy machine it stood still for 1 s and 3 s just as it did. Buffers of dropped video are now forgotten after 6 s,
the reserve is half as large again, and it is left only when two thirds of it are live. That this growth caused the
stops is not shown: a later drill that stayed within its reserve stood still as long, when other work filled its cores.

## The digest in a record

A record must have the SHA-256 that the viewer computed over the joined bytes. The viewer checks each part from the state that its
header names, so it never runs one hash over a whole segment. The crowd therefore checks that this state, finished off, is the
previous part's digest. That costs one block, and the checks then are one hash over the joined bytes. If it fails, the record gets no digest.
One segment in 16 is still hashed afresh, and so is every segment of a fan who reaches a corrupt link.
