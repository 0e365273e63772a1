# Small faults of the commands and the encoder's log

Found by testers.

| Fault | Cause and mend | Test |
|---|---|---|
| `can-stop` refused an edge because phones had left another, which had been removed from the venue. | Controllers list every edge that they hear. Only those in the operator's file count as remaining, so doubts about others now fall away. To go by the controllers' file could give a wrong yes for an edge that is new. | `TestAnEdgeThatHasLeftTheVenueNeedNotTakeOver` |
| `status` took 3 s for each silent controller. | It asked them in turn. The next is now asked too after 0.4 s. To ask all at once would make each survey the venue every time. | `TestSilentControllersDoNotHoldUpTheStatus` |
| `replays` showed an empty title. | Only the fans' list fell back on the name. | `TestAReplayWithNoTitleIsListedAsFansSeeIt` |
| `kestrel help` was an error. | Only `--help` was known. | `TestHelpIsACommand` |
| A starved encoder logged nothing. | Nothing compared the feed with the clock. It now warns when it loses 1 s in 10, and says whether it was waiting for the encoder or for pictures. | `TestAStarvedEncoderSaysSo` |
| `init` took `10.0.0.256` and `a..b` for hosts (T15-7). | They passed for names. It still takes two controllers on one host, as a trial on one machine has them. | Two cases in `venue/read_test.go` |
