# F-2: weak phones made an idle link say that it was jammed

## How it showed

Wild night 345 had 134 steady waits. Fans stalled on their weak paths while their better ones stood empty.

## Cause

The slack counted pieces that waited only for their own slow path. Every phone then shunned the link.

## Fix

While a quarter of its wire is free, a link leaves such paths out of its slack. Wild night 345 then had one wait.

Leaving them out on a full link too took another evening from about 30 waits to 100. There the low slack keeps phones from counting on the link ([F-3](f-3-fast-path-full-link.md)).

## Cost

See below.

## Tests

`TestWeakPhonesDoNotJamAnIdleLink`.

## Attacked

An independent review found that a link which has taken a slow wire for slow paths now also says that it is idle, which doubled the waits there. That is [N-meter-1](n-meter-1-wire-slow-from-the-start.md).
