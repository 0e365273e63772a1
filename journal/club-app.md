# The club's app

**The problem.** A buyer found nothing to put in an app: no package, no types, no example, and a native library that could not rewind.

**The npm package is the script that edges serve**, with declarations that `tsc` emits from the same source. A second build could differ from what the browser tests play, and types by hand would drift.
The signature library is inside the script, so the package has no dependencies, and its test asks no registry. Declarations name hls.js, which is optional, so that one import is marked to be ignored. Both examples compile with `--strict` and without `skipLibCheck`.

The WebView's page is a classic script, since browsers refuse modules from `file:`. Edges already allow any origin.

**Rewinding in `viewer/mobile`.**

| Option | |
|---|---|
| A playlist of the whole window, in which the player seeks | The gateway would fetch segments on demand, as for a replay, across takes whose numbers shift. It is a second kind of live playlist. Not built. |
| A call that moves the running stream back | The player has seconds of the old pictures in its buffer, so the press would seem to do nothing. |
| **Another address, `?back=SECONDS`** | The app opens it as it does another feed, and `kestrel gateway` gets it too. It costs a restart of the player, and a live tap first, which tells where live is. |

**Tracks** are picked in the platform's player, which the gateway already offers them to. The library only lists them. **Events** on the feeds come from one held request at one edge, with changes as differences, as for the page. To ask every edge for the whole archive at each goal would cost more than the replay's first segment.

**No AAR.** `gomobile bind` needs Android's NDK and a platform's `android.jar`. conda-forge has no NDK, and Debian's main archive has none either. So the generated Java binding is run on a desktop's JVM, as before.
