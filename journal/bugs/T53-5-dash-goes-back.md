# T53-5: a DASH camera repeated 14 s, and stayed that late

A tester found it, with ffmpeg's packager and a window of 10 segments. The dates were not in doubt.

**Cause.** ffmpeg goes back once the window slides. Repeats were left out only up to 12 s, so a longer one passed for a jump of the stamps.

**Mend.** A picture whose stamp has been reached before is also left out if it is long overdue. One that is due now follows a wild stamp, and plays. A packager that stamps anew shows in the manifest, which ends the connection.

The tester's cameras, with windows of 10, 15 and 30, were then dated 0.12 to 0.15 s late throughout.

**Cost.** ffmpeg still went back, and decoded each segment many times. That was [T56-1](T56-1-dash-in-jerks.md).

`TestDASHThatGoesBackRepeatsNothing`
