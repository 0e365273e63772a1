# A camera that no edge had was never `Missing`

An independent test of the players found it. A viewer who was watching a camera that stopped and was withdrawn waited for ever, and its status gave no reason.

**Cause.** `Missing` went by the links' word that they lack a take, which they also give of a camera that has only stopped. So cameras were left out.

**Mend.** A camera is `Missing` once every link in reach has left it out of its list of cameras for 8 s. The viewing still plays if it returns, and the gateway still answers 404 only for replays.

`TestACameraThatNoLinkListsAnyMoreIsMissing`
