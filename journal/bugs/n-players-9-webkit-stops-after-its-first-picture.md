# N-players-9: WebKitGTK once stopped just after its first picture

**This is open.**

## How it showed

In one run of `make players`, on a busy machine, `TestWebKitGTKPlaysOnAfterAnUnderrun` said that the page had never started.

## Cause

Not traced, but the test read it rightly. The page showed a picture, and never a second of motion. Its last request, for the top rung's init segment, came 2.4 s after the browser was started.
When the test killed the links 6 s later, the page did not dial again in the 5 s that were left, where a page that is well does so within 0.2 s. So its script was no longer running:
the browser's web process had hung or died. The log does not say which, nor whether the page provoked it.

It came before any fault, so it is not the wait after an underrun of [N-players-5](n-players-5-webkit-hangs-in-a-seek.md), though the two may have one cause.

## What was tried

No fix. WebKitGTK started in the five other runs on the same code: two in that `make players`, two in `make bugs`, and one of the test below. The next step is to take the stacks of the web process when a run sees no motion.

## Cost

None.

## Tests

`TestWebKitGTKPlaysOnAfterItsFirstPicture` is marked as a test that may fail. `make players` and `make bugs` run it. The other tests of WebKitGTK are as they were, so this can still fail them.
