# T53-5: a DASH camera repeated 14 s, and stayed that late

A tester found it, with ffmpeg's packager and a window of 10 segments. The dates were not in doubt.

**Cause.** ffmpeg goes back once the window slides. Repeats were left out only up to 12 s, so a longer one passed for a jump of the stamps.

**Mend.** A picture whose stamp has been reached before is also left out if it is long overdue. One that is due now follows a wild stamp, and plays. A packager that stamps anew shows in the manifest, which ends the connection.

The tester's cameras, with windows of 10, 15 and 30, were then dated 0.12 to 0.15 s late throughout.

**Cost.** ffmpeg goes back again after every second segment, so it fetches and decodes each one half as often as the window has segments. Only fetching them ourselves would spare that, which has not been tried.
On busy cores a second tester saw segments of 2 s come up to 3.8 s apart, with right dates (T56-1). That is open.

`TestBugDASHThatGoesBackRepeatsNothing`
