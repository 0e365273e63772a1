package edge

import (
	"log/slog"

	"golang.org/x/sys/unix"
)

// spareFiles are for the other nodes' connections, the pollers and the disk.
const spareFiles = 1024

func mostFiles() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it fails only for a resource that does not exist
	return limit.Cur
}

// checkFiles says so if the process could not hold a path for each viewer that its links can serve at the lowest rung.
func (e *edge) checkFiles() {
	needed := uint64(e.node.Topology().Carried(e.id)/e.node.Venue().Ladder[0]) + spareFiles
	if e.mostFiles < needed {
		slog.Warn("this edge may open too few files for a full house with another edge down, and would then turn phones away",
			"limit", e.mostFiles, "needed", needed, "remedy", "raise LimitNOFILE or ulimit -Hn, or add an edge")
	}
}
