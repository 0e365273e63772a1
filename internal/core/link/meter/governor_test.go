package meter_test

import (
	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
)

// The bench runs under the real governor, which the package's own tests cannot import.
func init() { meter.NewGovernor = func() meter.Governor { return overload.New(0) } }
