# N-check-16: `make promises` could not pass the nights `Alerts` and `Versions`

## How it showed

In a whole run of `make promises`, `Versions` failed at once, since it found no repository to build v0.3.0 from. `Alerts` played its night, and then found no `promtool`.

## Cause

`tools/promises` ran the nights' test program from the repository's root. Those two look for files relative to `lab/fans`, where `go test` runs them. The product had no part in it.

## Fix

It runs them from `lab/fans`.

## Cost

None.

## Tests

`make promises RUNS="night-Alerts night-Versions"` fails without the fix. No test in `make test` shows it.
