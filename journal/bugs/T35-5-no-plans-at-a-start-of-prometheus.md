# T35-5: each start of Prometheus paged that there were no plans

Found by an independent test of the operator's tools. It fired for 5 s in a healthy venue, 5 times of 5.

## Cause

A rate needs two scrapes, and no rate counted as 0.

## Fix and cost

No rate counts as 0 only once a target has been tried twice.

## Test

`deploy/prometheus/alerts_test.yml`
