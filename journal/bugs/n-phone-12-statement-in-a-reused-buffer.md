# N-phone-12: the Go client read a statement from a buffer that another message had taken

## How it showed

The race detector failed `TestAnEvening`, where a crowd of Go clients shares one process.

## Cause

It came with the mend of [S6](README.md#security). A phone checks at most one status's statements in 200 ms for each path, and keeps later ones until then. They pointed into the
buffer that they were read from, and the Go client uses a buffer with no video again at once. So a phone could miss a statement, or find a bad signature and blame an honest link.

## Fix

The phone copies the statements that it keeps. The page's phone uses no buffer twice.

## Cost

About 150 bytes copied for each segment and path.

## Tests

`TestAStatementOutlastsTheBufferThatItWasReadFrom`, and `TestAnEvening` under the race detector.
