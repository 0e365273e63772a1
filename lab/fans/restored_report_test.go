package fans

import (
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Controllers and origins lose their disks, and the edges restart. Only the reports are restored, by the manual's own commands.
func TestBugTheReportsAndTheirEventOutlastARestore(t *testing.T) {
	h, fans := fansOpenOnEdges(t)
	manual, err := os.ReadFile("../../docs/operating.md")
	rig.Must(t, err)
	run := func(command string) {
		line := regexp.MustCompile(command + "[^`\n]*").FindString(string(manual))
		h.shell(strings.ReplaceAll(line, "/var/lib/kestrel/controller", "c0"))
	}
	h.within(20, "P68", "the fans are counted", h.says("24 fans watched", "report"))
	for _, p := range fans {
		p.tap("")
	}
	h.mustRun("new-event", "Final")
	h.within(20, "P68", "the new event has a report", h.says("Final", "report"))
	h.within(30, "P68", "both are saved", func() bool { files, _ := os.ReadDir(h.path("c0/data/reports")); return len(files) >= 2 })
	h.end(syscall.SIGTERM, h.names('c')...)
	run("tar -cf reports.tar")
	h.kill(append(h.names('o'), "e0", "e1", "e2")...)
	lost := append(h.names('c'), h.names('o')...)
	for _, name := range lost {
		h.Wipe(name)
	}
	h.shell("mkdir -p c0/data")
	run("tar -xf reports.tar")
	h.start(lost...)
	h.within(30, "P68", "the night before is back", h.says("24 fans watched", "report", "--back=1"))
	h.within(30, "P229", "the origins are in the reports' event", func() bool {
		_, err := os.Stat(h.path("o0/data/newest.event"))
		return err == nil
	})
}
