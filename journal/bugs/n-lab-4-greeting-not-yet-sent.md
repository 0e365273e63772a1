# N-lab-4: the test of certificates looked for a greeting before the link was back

## How it showed

`TestCertificatesRunOut` failed once in `make test`, with "the tap has missed a greeting", 20 ms after it had killed a link.

## Cause

It was the test's. It waits for a frame between the page and the restarted link, and then checks that its own tap has seen a greeting. No link starts in 20 ms, so that frame was a last one of the old connection.

## Fix

It waits for the tap to see a greeting on a connection that was dialled after the kill, for as long as the link's certificate is good. Only then does it wait for a frame of the page's, so that
the old connection can stand in for neither. No limit on the product has changed.

## Cost

None.

## Tests

`TestCertificatesRunOut`.
