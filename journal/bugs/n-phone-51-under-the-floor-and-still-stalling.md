# N-phone-51: a fan who went under its floor went only to a rung that still stalled it

## How it showed

An independent review compared the fix of [N-phone-33](n-phone-33-needless-shedding.md) with what came before it. On wild night 30046, it doubled the steady waits.

## Cause

A phone goes under its floor only if the floor would stall it, and it asked the same at each lower rung. So on a fine ladder it stopped at a rung for which it still forecast a short stall. A whole hall did so at once, on full links.

## Fix

Only the first step takes a forecast stall. After that a stall buys nothing, and the phone goes down to a rung that leaves it 0.4 s in hand.

| Steady waits / segments two rungs under fair | Before N-phone-33's last fix | With it | Now |
|---|---|---|---|
| Night 30046, network 1 | 49 / 174 | 99 / 152 | 50 / 163 |
| Network 2 | 48 / 178 | 97 / 155 | 57 / 162 |
| Network 3 | 49 / 197 | 103 / 149 | 49 / 164 |
| Night 30008, two networks | 17 / 12 | 29 / 13 | 29 / 13 |
| Night 21029 | 0 / 14 | 0 / 0 | 0 / 0 |

## Cost

A few more segments are two rungs under fair, in scenes where no more would have fitted. Night 30008 keeps the waits that N-phone-33's fix added.

## Tests

`TestAFanWhoGoesUnderItsFloorGoesFarEnoughNotToStall`.
