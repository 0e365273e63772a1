package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

func TestAnEdgeThatIsShortOfFilesSaysSoAtItsStart(t *testing.T) {
	h := newHall(t, cluster.EdgeVenue(t, 1, 3, 6, 300_000)) // three links of 375 phones each, while another edge is down
	for edge, files := range map[string]int{"e0": 2000, "e1": 2500} {
		h.Launch(edge, "sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" edge --dir "$1"`, files), h.Program(), h.path("hall", edge))
		rig.Eventually(t, func() error {
			e, _ := h.venue.Edge(edge)
			conn, err := net.Dial("tcp", e.Public)
			if err == nil {
				conn.Close()
			}
			return err
		})
		if warned := strings.Contains(h.log(edge), "too few files"); warned != (files == 2000) {
			t.Errorf("with %d files it logs:\n%s", files, h.log(edge))
		}
	}
}

func TestFoldersGrowNoFasterThanTheVenue(t *testing.T) {
	largest := func(edges, links int) (most int64) {
		h := newHall(t, cluster.EdgeVenue(t, 3, edges, links, 300_000))
		for _, n := range h.Nodes() {
			var bytes int64
			rig.Must(t, filepath.Walk(h.path("hall", n.Name), func(_ string, file fs.FileInfo, err error) error {
				if err == nil && !file.IsDir() {
					bytes += file.Size()
				}
				return err
			}))
			most = max(most, bytes)
		}
		return most
	}
	if quarter, whole := largest(3, 625), largest(12, 2500); whole > quarter*42/10 || whole > 300<<10 {
		t.Errorf("a stadium's largest folder has %d bytes, and that of a quarter of it %d", whole, quarter)
	}
}

func TestTheGuidesRecipeForOneMachineMakesAVenueThatLoopbackCanWatch(t *testing.T) {
	guide, err := os.ReadFile("../docs/install.md")
	rig.Must(t, err)
	c := cluster.New(t, cluster.Config{})
	recipe := exec.Command("sh", "-ec", `PATH=$PWD:$PATH; `+regexp.MustCompile(`kestrel venue \| sed.*\nkestrel init .*`).FindString(string(guide)))
	recipe.Dir = c.Path()
	if said, err := recipe.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	v, err := venue.Load(c.Path("hall", "e0", node.VenueFile))
	rig.Must(t, err)
	for _, address := range []string{"127.0.0.1", "::1"} {
		if _, placed := v.Addresses().NetworkOf(netip.MustParseAddr(address)); !placed {
			t.Errorf("%s is on no link", address)
		}
	}
}

func TestALinkThatStillRunsDoesNotUnseatTheEdgeWithItsNumber(t *testing.T) {
	v := cluster.Venue(t, 1, 1, 30_000)
	h := newHall(t, v)
	h.Start("L0")
	cluster.AddEdge(t, v)
	v.Links[0] = venue.Link{Name: "L0", Kbps: 30_000, Subnets: []string{"127.0.0.0/8"}}
	h.init()
	h.Open()
	for range 3 {
		time.Sleep(time.Second)
		if status := h.kestrel("status", "--dir", "hall/operator"); !regexp.MustCompile(`e0 +up`).MatchString(status) || strings.Contains(h.log("e0"), "EOF") {
			t.Fatalf("the status is %s", status)
		}
	}
}

func TestALinkAndAnEdgeThatLeaveTheVenueLeaveTheStatus(t *testing.T) {
	v := cluster.EdgeVenue(t, 1, 3, 2, 30_000)
	h := newHall(t, v)
	h.Open()
	await := func(pattern string) {
		rig.Eventually(t, func() error {
			status := h.kestrel("status", "--dir", "hall/operator")
			if !strings.Contains(status, pattern) || strings.Contains(status, "down") {
				return errors.New(status)
			}
			return nil
		})
	}
	await("2 of 2 up")
	h.Kill("e2")
	v.Edges, v.Links = v.Edges[:2], v.Links[:1]
	h.init()
	h.Signal(syscall.SIGHUP, h.Running()...)
	await("1 of 1 up")
}

// edgeMetrics is those that only the leader of a venue with shared links exports.
func edgeMetrics(t *testing.T) (lines string) {
	h := newHall(t, cluster.EdgeVenue(t, 1, 1, 1, 30_000))
	defer h.Close()
	h.Open()
	rig.Eventually(t, func() error {
		page, err := h.Ops("c0", "/metrics")
		if lines = strings.Join(regexp.MustCompile(`(?m)^kestrel_hall_edge_.*`).FindAllString(page, -1), "\n"); lines == "" {
			return errors.Join(err, errors.New("no metrics of edges"))
		}
		return nil
	})
	return lines
}
