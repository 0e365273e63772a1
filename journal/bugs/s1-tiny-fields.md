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

A request with a chunked body is the last on its connection. A request with over 200 cookies may be refused; browsers keep up to 180 for a domain.

## Tests

`TestStrangersCannotFillALinksMemory`, `TestNoRequestOfManyFieldsReachesAHandler`, `TestAParentsAnswerHasABoundedHeader`, `TestStrangersWithinEveryBoundLeaveALinkItsMemory`.

## Attacked

An independent review found that the fix refused honest browsers. The commas and ampersands inside cookies' values counted, so a fan whose browser had many cookies from the venue's web site could not load the page.
Nothing parses those values, so only a cookie line's semicolons count now (`TestABrowserWithManyCookiesGetsIn`). `FuzzServe` compares the server with a bare one, on pipelined requests, bodies and upgrades that
come in pieces of any size.
