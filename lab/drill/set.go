package drill

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Set makes a Setup's Edit from settings such as "section.key=value", where the value is YAML.
func Set(settings []string) func(*venue.Venue) error {
	return func(v *venue.Venue) error {
		for _, setting := range settings {
			key, text, ok := strings.Cut(setting, "=")
			if !ok {
				return fmt.Errorf("--set %s: want key=value", setting)
			}
			for _, name := range slices.Backward(strings.Split(key, ".")) {
				text = fmt.Sprintf("{%q: %s}", name, text)
			}
			decoder := yaml.NewDecoder(bytes.NewBufferString(text))
			decoder.KnownFields(true)
			if err := decoder.Decode(v); err != nil {
				return fmt.Errorf("--set %s: %w", setting, err)
			}
		}
		return nil
	}
}
