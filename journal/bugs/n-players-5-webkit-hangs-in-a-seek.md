# N-players-5: WebKitGTK once took 12 s over a seek

**This is open.**

## How it showed

In one run on full cores, the fan page in WebKitGTK stood for 12 s after an underrun, and then went on by itself.

## Cause

Not traced. The browser was in the seek of 2 ms that the page makes at each underrun, for the sake of Chromium's sound buffer.

## What was tried

One more run, with every core kept busy from the underrun on, did not show it. Leaving that seek out in WebKit is the next thing to try, once a run can tell whether it helps.

## Cost

None.

## Tests

`TestWebKitGTKPlaysOnAfterAnUnderrunOnFullCores` is marked as a test that may fail. `make players` and `make bugs` run it.
