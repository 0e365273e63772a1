# T54-7: a restored report kept viewers' numbers for good

An independent test found them in `reports/*.restored` after the event had ended.

**Cause.** Nothing removed those files.

**Fix.** They go once every report has been saved under its own name.

**Test.** `TestARestoredReportIsRemovedOnceItIsSaved`
