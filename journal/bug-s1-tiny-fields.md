# S1: a stranger with no ticket took a link from 29 to 607 MB

## How it showed

1,125 connections each sent 20 kB of tiny fields, in a header with no end or in the query of a long poll. The machine has 512 MB.

## Cause

`net/http` bounds a header's bytes, but each field costs about 100 more once parsed. The same held on every other port, most of which allowed a megabyte, and for a stolen link's answer to the link below it.

## Fix

`inbound.Serve` runs every HTTP server. It counts lines and separators as the server reads them, and ends a request at 256, before any is parsed. It lets the server read nothing beyond a header until it knows
the body's length, so a second request cannot slip by behind the first. An answer to an upgrade may have 16 kB.

The same attack now takes a link to 74 MB. The worst that we found within the bounds, 64 kB of an unfinished TLS handshake on every connection, takes it to 169 MB.

## Cost

A request with a chunked body is the last on its connection. A browser with about 200 cookies for the venue's domain is refused.

## Tests

`TestBugStrangersCannotFillALinksMemory`, `TestBugNoRequestOfManyFieldsReachesAHandler`, `TestBugAParentsAnswerHasABoundedHeader`, `TestStrangersWithinEveryBoundLeaveALinkItsMemory`.
