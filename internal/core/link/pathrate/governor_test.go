package pathrate_test

import (
	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
)

// The bench runs under the real governor, which the package's own tests cannot import.
func init() { pathrate.NewGovernor = func() pathrate.Governor { return overload.New(0) } }
