package aplist

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Print writes radios as lines of a venue file's links. Go's quoted strings are YAML's too.
func Print(w io.Writer, radios []venue.Link) error {
	var b strings.Builder
	for _, l := range radios {
		aliases := make([]string, len(l.Aliases))
		for i, alias := range l.Aliases {
			aliases[i] = strconv.Quote(alias)
		}
		fmt.Fprintf(&b, "  - { name: %q, id: %d, kbps: %d, air: %v, aliases: [%s] }\n", l.Name, l.ID, l.Kbps, l.Air, strings.Join(aliases, ", "))
	}
	_, err := io.WriteString(w, b.String())
	return err
}
