package demo_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestTheOperatorsCommandsWorkOutsideTheHallsNetwork(t *testing.T) {
	config := demo.Config{Ladder: thin, LinkKbps: 30_000, Dir: t.TempDir(), Programs: t.TempDir(), Loopback: !emulate.Allowed()}
	config.Cameras = []demo.Camera{{Name: "main"}}
	run(t, "go build -buildvcs=false -o %s ../../cmd/...", config.Programs)
	d, err := demo.Open(t.Context(), config)
	rig.Must(t, err)
	t.Cleanup(d.Close)
	dir, err := d.OperatorFolder()
	rig.Must(t, err)
	for command, want := range map[string]string{"status": "serving", "withdraw absent": "o0: "} {
		said, _ := exec.Command(d.Program(drill.Product), append(strings.Fields(command), "--dir", dir)...).CombinedOutput()
		if !strings.Contains(string(said), want) || strings.Contains(string(said), "127.0.0.1") {
			t.Errorf("kestrel %s says: %s", command, said)
		}
	}
}
