package edge

import (
	"log/slog"

	"golang.org/x/sys/unix"
)

// spareFiles are for the other nodes' connections, the pollers and the disk.
const spareFiles = 1024

// checkFiles says so if the process could not hold a path for each viewer that its links can serve at the lowest rung.
func (e *edge) checkFiles() {
	needed := uint64(e.node.Topology().Carried(e.id)/e.node.Venue().Ladder[0]) + spareFiles
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err == nil && limit.Cur < needed {
		slog.Warn("this edge may open too few files for a full house with another edge down, and would then turn phones away",
			"limit", limit.Cur, "needed", needed, "remedy", "raise LimitNOFILE or ulimit -Hn, or add an edge")
	}
}
