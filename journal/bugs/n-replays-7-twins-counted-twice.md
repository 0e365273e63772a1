# N-replays-7: a repeated cut expired a replay early

Found by an independent test of the origins. With `max_replays: 3`, three replays became two.

**Cause.** Expiry counted each twin.

**Mend.** Twins and their angles are one play. Both takes still count in bytes.

`TestTheTakesOfOneCutCountOnceAndExpireTogether`
