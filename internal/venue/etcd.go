package venue

import (
	"fmt"
	"slices"
	"strings"
)

// StoreName differs between any two stores that controllers may use. It is on their disks, so its wording must stay as it is.
func (e Etcd) StoreName() string {
	if len(e.Endpoints) == 0 {
		return "the embedded store"
	}
	return fmt.Sprintf("%q in the etcd at %s", e.Prefix, strings.Join(slices.Sorted(slices.Values(e.Endpoints)), ", "))
}
