# N-alert-1: no alert came for a camera that stayed off after a restart

Found by an independent test of the operator's tools. The status said "off the air", and no alert fired in 70 s.

## Cause

The rule wanted a count that stands still, and a restarted origin has none.

## Fix and cost

It fires unless the count rises. So it also fires while no origin can be scraped.

## Test

`deploy/prometheus/alerts_test.yml`
