package edge

import (
	"os"
	"regexp"
	"testing"
)

func TestOnlyALargeEdgeWithoutTheShippedSettingIsToldOfShortTrains(t *testing.T) {
	file, err := os.ReadFile("../../deploy/systemd/kestrel-link.sysctl")
	shipped := regexp.MustCompile(`(?m)^-?net.ipv4.tcp_tso_rtt_log = (\d+)$`).FindStringSubmatch(string(file))
	if shipped == nil {
		t.Fatal("the package does not lengthen the trains", err)
	}
	for setting, want := range map[string]bool{shipped[1] + "\n": false, "9\n": true, "": true} {
		if paysForShortTrains(setting, 9_000_000) != want || paysForShortTrains(setting, 300_000) {
			t.Errorf("with %q, want a warning at 9 Gbit/s: %v, and none at 0.3", setting, want)
		}
	}
}
