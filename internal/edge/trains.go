package edge

import (
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// No socket option makes BBR's trains longer. Only this setting of the machine does, and kestrel-link.sysctl raises it to longTrains.
const trainsSetting, longTrains = "/proc/sys/net/ipv4/tcp_tso_rtt_log", 13

// trainsMatterFrom is the load at which short trains cost most of a core.
const trainsMatterFrom plan.Kbps = 1_000_000

// checkTrains says so if an edge that was installed without the package will pay for short trains.
func (e *edge) checkTrains() {
	setting, _ := os.ReadFile(trainsSetting)
	if paysForShortTrains(string(setting), e.node.Topology().Carried(e.id)) {
		slog.Warn("TCP will send two packets at a time, which takes two to three times the processor time",
			"needed", fmt.Sprint("net.ipv4.tcp_tso_rtt_log = ", longTrains), "remedy", "install kestrel-link.sysctl, on Linux 5.18 or later")
	}
}

// paysForShortTrains is given no setting by kernels before 5.18.
func paysForShortTrains(setting string, load plan.Kbps) bool {
	value, _ := strconv.Atoi(strings.TrimSpace(setting))
	return value < longTrains && load >= trainsMatterFrom
}
