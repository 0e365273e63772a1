# T21-7: controllers that ran in short bursts made no plans

Found by a tester, who let all three run for 100 ms of each second. Plans then stopped for 11 and 37 s.

After a silence of 0.8 s a controller waits 100 ms for what lies in its sockets, which took each whole burst. If it was stopped again within that wait, the next now ends as soon as it has heard as many edges as were alive.
The same run then had a plan about every second, a longest gap of 2 s, and one takeover. `TestAControllerThatRunsInBurstsSettlesOnceItHasHeardAll`

The simulation cannot show this. Its store holds elections by the clock, where Raft counts ticks that stop with the process, so it loses its leader at every burst: 2 seeds of 3 still had a gap of 32 s.
The tester also saw no plans at 20 ms in 700, and at the lowest priority beside busy loops. Those were not tried again.
