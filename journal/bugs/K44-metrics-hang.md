# K44: `/metrics` did not answer with a million viewers

A benchmark showed it once. It was not run again, so the cause is from reading: each scrape waited for the controller's and the report's locks, and copied every viewer's report. Scrapes that timed out piled up.

**Fix.** Scrapes share one gathering of those gauges, and go without them after 3 s.

**Test.** `TestAScrapeDoesNotWaitForAnOverloadedController`.
