package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestAnOriginIsReadyOnlyWhileItsDiskCouldTakeACut(t *testing.T) {
	const room = UsualCutSeqs * seqBytes
	for words, fault := range map[string]func(*Catalog){
		"read-only":    func(c *Catalog) { c.Probed(0, errors.New("read-only file system")) },
		"disk is full": func(c *Catalog) { c.Probed(room-1, nil) },
		"not finished": func(c *Catalog) { c.Tick(now.Add(probeHungAfter), c.config.Limits) },
	} {
		c := alone()
		c.Probing(now)
		if fault(c); !strings.Contains(fmt.Sprint(c.Ready()), words) {
			t.Errorf("want %q, got %v", words, c.Ready())
		}
		if c.Probed(room, nil); c.Ready() != nil {
			t.Errorf("once %q has passed: %v", words, c.Ready())
		}
	}
}
