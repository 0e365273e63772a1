# N-phone-10: old footage that begins while no honest link answers goes on when one is back

## How it showed

In a camera's break, the honest link's connection is lost for a second. A liar's old take then gets the name, and keeps it until the camera is back.

## Cause

A link's [objection](n-phone-2-old-footage-in-a-break.md) ends with its connection, and is heard only before the name passes. When the link is back, it brings a statement that the phone already has.

## Fix

N-phone-5, 7, 8, 9 and 10 had one cause: nothing signed said which of two statements was the later. Each now has [a time that the origins share](../../docs/protocol.md#challenges).
The phone gives a feed's name by the rule that origins and links use, applied to those times: the highest order among the takes filmed within 6 s of the latest. That depends only on which statements it has,
so no link's absence, and no order of arrival, can give the name to old footage.

These rules are gone: a rival take and the links' objections to it, the phone's timing of when a take last moved, the list of expiries and their wait for a stall, and the origins' raising of a take's order.

| Hard case | What happens |
|---|---|
| The two origins date a segment a moment apart | A camera's time alone is news only if it is 4 s later. So a phone still checks one statement a segment. |
| The time is put forward | A take keeps the time at which it was filmed, so no old one seems new. |
| Origins cannot hear each other, and their clocks differ | Links show each the other's statements. If no link hears both, a phone that reaches both does, before its buffer is out. |
| Origins are away | A replay's statement is never too old. |
| A stolen link sends a high time | Only a signed one counts, and it is checked only if it is later. |

Origins do not sign "still so" at intervals. A camera is stated with each segment anyway, and ten thousand replays would each have to be told to every link again.

## Cost

The protocol is version 9. A statement has room for five gaps, where it had six. A path carries about 150 bytes more when it connects, and the phone checks at most one more signature then, after any first picture.
A link writes a small file every 10 s while a camera is on the air. An origin signs a replay's statement again when it tells of it, at most every 10 s.

## Attacked

An independent review looked for honest fans whom the time stalls. A fan 6 s behind a camera that stops plays all of it, though the phone connects anew meanwhile (`TestAFanPlaysOutTheBufferOfACameraThatHasStopped`).
The nights of a returning camera and of returning origins pass. Late pictures and a backlog are dated as they reach the origin, and a saved statement that is cut short or is another venue's fails its signature; those were only read.
A stolen origin key could stop every camera for good: [N-origins-3](n-origins-3-time-at-its-limit.md).

## Tests

`TestOldFootageStopsOnceAnHonestLinkIsBack`, `TestTheStatementsShowWhichTakeHasTheName`, `TestPuttingTheTimeForwardMakesNoOldTakeSeemNew`, `TestAnOriginWhoseTimeIsBehindKeepsNobodyFromItsCamera`,
`TestAFanPlaysOnBesideALinkWhoseOriginsTimeIsAhead`, `TestAnOriginCatchesUpWithTheOthersTime`, `TestACameraThatIsLateOrSendsWholeSegmentsIsNotTakenForOld` and `TestATicketMayOfferOneStatementASecond`.
