# `TestThePageInABrowser` failed once under load

Its camera sent one segment, and the browser later cut the last 16 s. With the browser started 17 s late, the test fails at that cut: nothing was filmed in that time, so the product is right to refuse it.
The first failure's log was not at hand to compare. The test's camera now goes on filming, and nothing that it asserts has changed.
