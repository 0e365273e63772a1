# T14-3: a tap on a camera that had just come skipped the wait for its date

Found by a tester, through `make page`. A new take is listed as off the air until its first part, and the page changed to such a camera at once. It now gives one with a provisional date 2 s to come on the air.
To list a new take as on the air would do the same for a dead camera whenever an edge starts.

`TestACameraThatHasJustComeHasNotStopped`.
