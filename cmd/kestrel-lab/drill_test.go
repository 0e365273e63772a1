package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

// program is the real binary, in a folder that any user may enter.
var program string

func TestMain(m *testing.M) {
	code, err := testMain(m)
	if err != nil {
		fmt.Println(err)
		code = 1
	}
	os.Exit(code)
}

func testMain(m *testing.M) (int, error) {
	if !emulate.Allowed() {
		return emulate.Rerun(context.Background())
	}
	dir, err := os.MkdirTemp("", "kestrel")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "kestrel-lab")
	if out, err := exec.Command("go", "build", "-o", dir, "../...").CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%w: %s", err, out)
	}
	if err := os.Chmod(dir, 0o777); err != nil {
		return 0, err
	}
	return m.Run(), nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// smallEvening writes a rehearsal, in which the leader is killed and a link goes dark, for a hall that two cores can carry.
// It returns the file, and a folder to drill in.
func smallEvening(t *testing.T) (file, dir string) { return small(t, "rehearsal") }

func small(t *testing.T, name string) (file, dir string) {
	s, err := evening.Make(name, evening.Options{Seats: 60, Links: 6, LinkKbps: 30_000, DurationS: 25, Thin: 4, Seed: 1})
	must(t, err)
	dir = filepath.Join(filepath.Dir(program), strings.ReplaceAll(t.Name(), "/", "-"))
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	must(t, s.Save(dir+".json"))
	return dir + ".json", dir
}

// wantRehearsed checks that every promise held in a run in which something really happened.
func wantRehearsed(t *testing.T, dir string) {
	run, err := judge.Load(dir)
	must(t, err)
	v := run.Judge()
	if !v.Held() || v.Measures["epochs"] < 2 || v.Measures["segments"] < 400 || v.Measures["multipath"] == 0 {
		t.Errorf("held: %v, with %v", v.Held(), v.Measures)
	}
	if v.Measures["delayed"] != 1 {
		t.Error("the run is not marked as delayed")
	}
}

func TestDrillHoldsEveryPromiseAsTheLeaderAndALinkFail(t *testing.T) {
	t.Parallel()
	file, dir := smallEvening(t)
	cmd := exec.Command(program, "drill", file, "--out", dir)
	if uids, _ := os.ReadFile("/proc/self/uid_map"); bytes.Contains(uids, []byte("4294967295")) && userNamespacesWork() {
		cmd.SysProcAttr = nobody() // the real root can show that a drill needs none
	}
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
	wantRehearsed(t, dir)
	wantAudience(t, dir)
}

func TestDrillHoldsEveryPromiseAsAnEdgeFails(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"edge-night", "wifi-night"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file, dir := small(t, name)
			wantEdgesPlay(t, file, dir)
		})
	}
}

// wantEdgesPlay drills an evening, which fails if a promise or a rule breaks, and checks that something really happened.
func wantEdgesPlay(t *testing.T, file, dir string, flags ...string) (printed string) {
	out, err := exec.Command(program, append([]string{"drill", file, "--out", dir}, flags...)...).CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
	run, err := judge.Load(dir)
	must(t, err)
	m := run.Judge().Measures
	if m["delayed"] != 1 || m["segments"] < 400 || m["link_cores"] == 0 || run.Scenario.HasRadios() && m["located"] < 0.9 {
		t.Errorf("got %v", m)
	}
	return string(out)
}

// threeServers is six namespaces: one judges, three are servers, and two have the crowd and its links.
func threeServers(flags ...string) []string { return append(flags, "--machines=6", "--server-hosts=3") }

func TestRadiosPlayOnManyMachinesAsAnEdgeFails(t *testing.T) {
	file, dir := small(t, "wifi-night")
	wantEdgesPlay(t, file, dir, threeServers()...)
}

// A link's rate changes while the server is down, and changes back once it is up.
func TestWiresPlayOnManyMachinesAsAServerLosesPower(t *testing.T) {
	file, dir := small(t, "edge-night")
	s, err := scenario.Load(file)
	must(t, err)
	s.Events = slices.DeleteFunc(s.Events, scenario.Event.IsFault)
	for _, node := range []string{"c1", "o1", "e1"} {
		s.Events = append(s.Events, scenario.Event{AtS: 8, Do: scenario.Kill, Node: node, ForS: 5})
	}
	s.Events = append(s.Events, scenario.Event{AtS: 10, Do: scenario.Rate, Node: "L1", Kbps: 3000, ForS: 11})
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	must(t, s.Save(file))
	if printed := wantEdgesPlay(t, file, dir, threeServers("--power-cuts")...); !strings.Contains(printed, "came back") {
		t.Error("the server did not come back")
	}
}

func TestPhonesRefuseWhatALinkServesOnceItIsCorrupt(t *testing.T) {
	t.Parallel()
	file, dir := smallEvening(t)
	s, err := scenario.Load(file)
	must(t, err)
	s.DurationS = 15
	s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.IsFault() || e.AtS > 7 })
	s.Events = append(s.Events, scenario.Event{AtS: 7, Do: scenario.Corrupt, Node: "L1"})
	must(t, s.Save(file))
	out, err := exec.Command(program, "drill", file, "--out", dir).CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
	run, err := judge.Load(dir)
	must(t, err)
	v := run.Judge()
	for _, p := range v.Promises { // one of the rules of play is that no byte is kept from a corrupt link
		if len(p.Breaches) > 0 {
			t.Errorf("%s: %+v", p.Name, p.Breaches)
		}
	}
	if v.Measures["waste"] == 0 || v.KeptBytes("L1") == 0 {
		t.Errorf("phones kept %d bytes from the link, with %v", v.KeptBytes("L1"), v.Measures)
	}
}

func nobody() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
}

func userNamespacesWork() bool {
	cmd := exec.Command("unshare", "--map-root-user", "--net", "true")
	cmd.SysProcAttr = nobody()
	return cmd.Run() == nil
}

// Each machine is a namespace.
func TestDrillOnManyMachines(t *testing.T) {
	t.Parallel()
	file, dir := smallEvening(t)
	authority := filepath.Join(dir, "authority")
	_, err := trust.NewAuthority(authority)
	must(t, err)
	network, err := emulate.NewNetwork("")
	must(t, err)
	defer network.Close()
	var machines []*emulate.Host
	var hosts []string
	for range 10 { // the judge, 3 controllers, 2 origins, 2 with links and 2 with viewers
		machine, err := network.AddHost()
		must(t, err)
		machines, hosts = append(machines, machine), append(hosts, machine.Address.String())
	}

	start := time.Now().Add(20 * time.Second).Format(time.RFC3339)
	outputs := make([]bytes.Buffer, len(machines))
	var runners []*emulate.Process
	for place, machine := range machines {
		cmd := exec.Command(program, "drill", file, "--out", filepath.Join(dir, fmt.Sprint(place)),
			"--hosts", strings.Join(hosts, ","), "--place", fmt.Sprint(place), "--start", start, "--authority", authority)
		cmd.Stdout, cmd.Stderr = &outputs[place], &outputs[place]
		runner, err := machine.Space.Start(cmd, emulate.Cores{})
		must(t, err)
		runners = append(runners, runner)
	}
	for place, runner := range runners {
		if err := runner.Wait(); err != nil {
			t.Errorf("machine %d: %v\n%s", place, err, &outputs[place])
		}
	}
	wantRehearsed(t, filepath.Join(dir, "0"))
}

func TestDrillLeavesNoProcessBehind(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			file, dir := smallEvening(t)
			s, err := scenario.Load(file)
			must(t, err)
			cmd := exec.Command(program, "drill", file, "--out", dir)
			progress, err := cmd.StdoutPipe()
			must(t, err)
			must(t, cmd.Start())
			_, err = bufio.NewReader(progress).ReadString('\n') // the nodes are up
			must(t, err)
			nodes := filepath.Join(dir, drill.NodesFolder)
			if n := processesNaming(nodes); n < s.Controllers+s.Origins+len(s.Links) {
				t.Errorf("found only %d processes", n)
			}
			must(t, cmd.Process.Signal(signal))
			if cmd.Wait() == nil {
				t.Error("a drill that was cut short exited with 0")
			}
			// A namespace has no name, so it goes with its last process.
			for began := time.Now(); processesNaming(nodes) > 0; time.Sleep(50 * time.Millisecond) {
				if time.Since(began) > time.Minute {
					t.Fatalf("%d processes are left", processesNaming(nodes))
				}
			}
		})
	}
}

func processesNaming(text string) (count int) {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range files {
		if args, _ := os.ReadFile(file); bytes.Contains(args, []byte(text)) {
			count++
		}
	}
	return count
}
