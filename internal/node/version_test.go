package node

import (
	"runtime/debug"
	"testing"
)

func TestAProgramFromGoInstallKnowsItsVersion(t *testing.T) {
	for module, want := range map[string]string{"v0.5.0": "0.5.0", "(devel)": "unreleased", "": "unreleased"} {
		if got := moduleVersion(&debug.BuildInfo{Main: debug.Module{Version: module}}, true); got != want {
			t.Errorf("a module of %q gives %q, want %q", module, got, want)
		}
	}
}
