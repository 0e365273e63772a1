# O5: a restarted edge answered 404 for a confirmed replay

Found by a tester. Waiting for the first origin would not do, since that one's disk may be new. An edge now answers 503 for a name that it has never heard of, until every origin
has listed all that it holds. So a mistyped name also gets 503, from an edge that started while an origin was down.

**Tests.** `TestALinkIsUnsureOfANameUntilItHasHeardEveryOrigin`, `TestAFeedThatIsNotKnownYetIsNotCalledMissing`.
