package plan

import (
	"os"
	"path/filepath"
	"strings"
)

var knobs = filepath.Base(os.Args[0])

func K(s string) bool { return strings.Contains(knobs, s) }

var Doubt = map[ViewerID]float64{}
