# N-controllers-5: a test raced with its own link

## How it showed

Once, on crowded cores, the race detector failed `TestForgedReportsTakeNoGrants`, and with it every test that was running.

## Cause

The test copied whole seats to learn their viewers, while the synthetic link wrote each seat's rung. The product had no part in it.

## Fix

The test reads only the viewer, which never changes.

## Cost

None.

## Tests

`TestForgedReportsTakeNoGrants`, under `-race`. It checks what it did before.

## Attacked

An independent review found the test as strict as before: it checks the same viewers in the same way. No other test reads a seat while its link runs.
