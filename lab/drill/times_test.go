package drill

import (
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/record"
)

//suite:test quick virtual
func TestTimesAddUpTheCrowdAndFindEachNodesLongestQueue(t *testing.T) {
	a := Account{starts: []record.Start{{T: 100}}, machines: load{{Cores: 4, DiskCores: 1}}, usage: []record.Usage{
		{T: 102, Node: "e0", Role: EdgeRole, CPUSeconds: 3, KernelSeconds: 1, WrittenBytes: 8e6},
		{T: 104, Node: "e0", Role: EdgeRole, CPUSeconds: 5, KernelSeconds: 1, QueuedSeconds: 2},
		{T: 102, Node: "crowd0", Role: crowdRole, CPUSeconds: 1},
		{T: 102, Node: "crowd1", Role: crowdRole, CPUSeconds: 2},
	}}
	var printed strings.Builder
	a.PrintTimes(&printed)
	for _, want := range []string{`e0 +1\.50 +0\.50 +0\.50 +2\.0 +4 +2\.00 +0\.50 +1\.00`, `crowd +1\.50 `, `disk 25\.00%`} {
		if !regexp.MustCompile(want).MatchString(printed.String()) {
			t.Errorf("nothing matches %q in:\n%s", want, &printed)
		}
	}
}
