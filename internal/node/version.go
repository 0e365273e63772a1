package node

import (
	"cmp"
	"runtime/debug"
	"strings"
)

// packaged is set by `make dist`.
var packaged string

// Version is the release that this program was built as, or else its module's version, as after `go install`.
var Version = cmp.Or(packaged, moduleVersion(debug.ReadBuildInfo()))

func moduleVersion(build *debug.BuildInfo, known bool) string {
	if !known || !strings.HasPrefix(build.Main.Version, "v") {
		return "unreleased"
	}
	return build.Main.Version[1:]
}
