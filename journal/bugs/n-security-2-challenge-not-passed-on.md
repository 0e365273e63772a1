# N-security-2: a tap waited for up to 2 s, since its challenge had reached no origin

## How it showed

With one link dead and none lying, a fan who tapped seven times or more, five a second, waited for up to 1.9 s. So did one whose honest link connected just after a thief had caused a challenge, for up to 2.1 s.

## Cause

A phone asks again only on a new statement, which comes once a segment. A link dropped the challenges that were over its limit, and a phone sent each only to the links that were connected just then.

## Fix

A link keeps each path's newest challenge until the limit allows it. A phone sends its last challenge on every connection that has not had it, while a take is in question.

## Cost

A link holds one challenge for each path. Beside a dead link, a fan who goes on tapping more than twice a second still waits for up to 0.5 s.

## Tests

`TestAFanWhoFlicksThroughCamerasBesideADeadLinkDoesNotWait` and `TestALinkThatConnectsAfterAChallengeIsAskedToo`.

## Attacked

An independent review read the deferral, for its bounds and for paths that close, and compared the TypeScript phone. It found nothing. 3,000 seeds of random lies passed, and 3,000 more with a lie about challenges.
