# N-shards-1: several senders are slow to see that their wire has slowed

It is open. [The entry on shards](../shards.md#a-wire-that-slows-silently) has the cause, what was tried, and the mend that it would take: one estimator for the whole wire.

160 fans share 110 Mbit/s, which silently falls to 44. On three networks, one sender stalled nobody. Four caused 51, 39 and 15 stalls of over 1 s.

**Test.** `TestSeveralSendersStallNoMoreFansThanOneWhenTheirWireSlows`
