# T44-2: a restart of Prometheus pages that every camera has stopped

Found by an independent test of the operator's tools. After 25 s down, `KestrelFeedStopped` fired for 10 s. The mend 7f3f77e1 caused it.

## Cause

The rule takes a missing rate for a stop, and a rate needs two scrapes.

## Fix and cost

The rule waits until every node has been scraped twice. A stopped camera pages 5 s later.

## Test

`deploy/prometheus/alerts_test.yml`
