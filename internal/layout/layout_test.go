// Package layout_test holds the shape of the tree: imports point one way, and pure packages stay pure.
package layout_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/kestrel-fabric/kestrel/"

// A package may import its own layer and those under it.
const (
	pure    = iota // takes the time and any randomness as arguments, and does no I/O
	shared         // what nodes have in common, and the clients of nodes
	nodes          // each node's tree imports no other node's
	product        // the program that a venue installs
	lab
)

// layers gives each folder's layer, which its subfolders share unless they are listed.
var layers = map[string]int{
	"internal/core": pure,
	"internal/hls":  pure,
	"internal/cmaf": pure,

	"internal/controller": nodes,
	"internal/edge":       nodes,
	"internal/origin":     nodes,
	"internal/locator":    nodes,
	"internal/camera":     nodes,
	"cmd/kestrel":         product,

	"lab":             lab,
	"cmd/kestrel-lab": lab,
}

// place finds the listed folder that holds a package. Packages under none are shared.
func place(pkg string) (folder string, layer int) {
	for folder := pkg; folder != "."; folder = filepath.Dir(folder) {
		if layer, ok := layers[folder]; ok {
			return folder, layer
		}
	}
	return pkg, shared
}

// forbidden says why one package may not import another, or nothing if it may.
func forbidden(from, to string) string {
	fromFolder, fromLayer := place(from)
	to, ours := strings.CutPrefix(to, module)
	toFolder, toLayer := place(to)
	root, _, _ := strings.Cut(to, "/")
	switch {
	case !ours && fromLayer == pure && slices.Contains([]string{"os", "net", "syscall", "log"}, root) && to != "net/netip": // that has only values
		return "a pure package does no I/O"
	case !ours:
		return ""
	case toLayer > fromLayer:
		return "imports point from the lab to the product, its nodes, what they share, and the core"
	case fromLayer == nodes && toLayer == nodes && fromFolder != toFolder:
		return "nodes do not import each other"
	}
	return ""
}

func TestTheRulesCatchEachBreach(t *testing.T) {
	for _, c := range []struct {
		from, to string
		allowed  bool
	}{
		{"internal/edge/cache", module + "internal/core/link/schedule", true},
		{"internal/edge", module + "internal/edge/cache", true},
		{"lab/drill/crowd", module + "viewer", true},
		{"internal/edge/cache", module + "internal/origin", false},
		{"internal/controller/store", module + "lab/scenario", false},
		{"viewer", module + "internal/edge", false},
		{"cmd/kestrel", module + "lab/drill", false},
		{"cmd/kestrel-lab", module + "lab/drill", true},
		{"internal/core/solver", module + "internal/venue", false},
		{"internal/core/link/schedule", "net/http", false},
	} {
		if why := forbidden(c.from, c.to); (why == "") != c.allowed {
			t.Errorf("%s imports %s: allowed is %v, but got %q", c.from, c.to, c.allowed, why)
		}
	}
}

func TestImportsPointOneWay(t *testing.T) {
	eachFile(t, func(path string, file *ast.File) {
		for _, spec := range file.Imports {
			to, _ := strconv.Unquote(spec.Path.Value)
			if why := forbidden(filepath.Dir(path), to); why != "" {
				t.Errorf("%s imports %s: %s", path, to, why)
			}
		}
	})
}

func TestPurePackagesAreGivenTimeAndRandomness(t *testing.T) {
	impure := []string{
		"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.NewTimer", "time.NewTicker",
		"time.Tick", "rand.Int", "rand.IntN", "rand.N", "rand.Uint64", "rand.Float64", "rand.Shuffle", "rand.Perm", "rand.Read",
	}
	eachFile(t, func(path string, file *ast.File) {
		if _, layer := place(filepath.Dir(path)); layer != pure {
			return
		}
		for node := range ast.Preorder(file) {
			if selector, ok := node.(*ast.SelectorExpr); ok {
				if pkg, ok := selector.X.(*ast.Ident); ok && slices.Contains(impure, pkg.Name+"."+selector.Sel.Name) {
					t.Errorf("%s uses %s.%s", path, pkg.Name, selector.Sel.Name)
				}
			}
		}
	})
}

// eachFile visits the product's Go files. Tests are left out: they may put several nodes together.
func eachFile(t *testing.T, visit func(path string, file *ast.File)) {
	t.Chdir("../..")
	visited := 0
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules", "testdata", "runs"}, entry.Name()):
			return filepath.SkipDir
		case !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err == nil {
			visited++
			visit(path, file)
		}
		return err
	})
	if err != nil || visited == 0 {
		t.Fatalf("visited %d files: %v", visited, err)
	}
}
