# N-controllers-4: `kestrel can-stop` spared an origin while the other was taking stock

## How it showed

The test of an upgrade excuses an origin that is not ready for up to a second, and nothing showed that the other is never stopped meanwhile. It could be: with o1 on a new disk, and not ready, `can-stop o0` agreed.

## Cause

An origin counted as in service once it listed its feeds. That is long before it has copied the other's live video, and it goes on listing them with a disk that takes no writes. Only the replays that both listed were compared.

## Fix

The controller also asks each origin whether it is ready, and `can-stop` spares an origin only if the others are. The playbook asks just before each restart.
A replay that is cut between that question and the stop is on the stopped origin's disk, and is copied when it returns.

## Cost

One more call to each origin for a status. An origin that stays unready holds up the other's restart by the playbook.

## Tests

`TestAnOriginIsNotSparedWhileTheOtherTakesStock`, with real origins, and three cases of `TestCanStop`.

## Attacked

An independent review read it for a deadlock. The playbook restarts an origin that is not ready first, and `can-stop` lets that one go while the other is ready. If neither is, as when one cannot read
a file and the other waits to hear what that was, both are refused until the cause is mended or one is restarted by hand. The guide now says so.
