package main

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/doc"
	"go/parser"
	"go/token"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// pkg is a folder with tests.
type pkg struct {
	dir    string // from the module's root
	noRace bool
	tests  []test
}

// test is a test, an example, or a fuzz target with its seeds.
type test struct {
	name   string
	marked bool // by package knownbug
	needs
}

// find reads the tests in dir and under it from their source, so that they can be scheduled before they are built.
func find(root, dir string, inherited needs) ([]pkg, error) {
	entries, err := os.ReadDir(filepath.Join(root, dir))
	if err != nil {
		return nil, err
	}
	var files []*ast.File
	var folders []string
	for _, entry := range entries {
		name := entry.Name()
		switch {
		case name == "go.mod" && dir != ".":
			return nil, nil
		case entry.IsDir() && !strings.ContainsAny(name[:1], "._") && name != "testdata" && name != "node_modules":
			folders = append(folders, path.Join(dir, name))
		case strings.HasSuffix(name, "_test.go"):
			if built, err := build.Default.MatchFile(filepath.Join(root, dir), name); err == nil && !built {
				continue
			}
			file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(root, dir, name), nil, parser.ParseComments|parser.SkipObjectResolution)
			if err != nil {
				return nil, err
			}
			files = append(files, file)
		}
	}
	p, err := read(dir, files, &inherited)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	var all []pkg
	if len(p.tests) > 0 {
		all = append(all, p)
	}
	for _, folder := range folders {
		more, err := find(root, folder, inherited)
		if err != nil {
			return nil, err
		}
		all = append(all, more...)
	}
	return all, nil
}

var testName = regexp.MustCompile(`^(Test|Fuzz)($|\P{Ll})`)

// read lists a package's tests, and amends tree for the folders under it.
func read(dir string, files []*ast.File, tree *needs) (pkg, error) {
	var comments []*ast.CommentGroup
	var funcs []*ast.FuncDecl
	for _, file := range files {
		comments = append(comments, file.Comments...)
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok {
				funcs = append(funcs, f)
			}
		}
	}
	if err := tree.amend("tree", comments...); err != nil {
		return pkg{}, err
	}
	usual := *tree
	if err := usual.amend("package", comments...); err != nil {
		return pkg{}, err
	}
	examples := map[string]bool{}
	for _, e := range doc.Examples(files...) {
		examples["Example"+e.Name] = e.Output != "" || e.EmptyOutput
	}

	p, marked := pkg{dir: dir, noRace: usual.noRace}, markers(funcs)
	for _, f := range funcs {
		t := test{name: f.Name.Name, marked: marked[f.Name.Name], needs: usual}
		if f.Recv != nil || t.name == "TestMain" || !testName.MatchString(t.name) && !examples[t.name] {
			continue
		}
		if t.cores > 0 && calls(f)["synctest.Test"] {
			t.quick, t.cores, t.own, t.takes = true, 0, false, 0
		}
		if err := t.amend("test", f.Doc); err != nil {
			return pkg{}, fmt.Errorf("%s: %w", t.name, err)
		}
		comments = slices.DeleteFunc(comments, func(c *ast.CommentGroup) bool { return c == f.Doc })
		p.tests = append(p.tests, t)
	}
	for _, words := range directives(comments...) {
		if words[0] == "test" {
			return pkg{}, fmt.Errorf("//suite:%s is not in the doc comment of a test", strings.Join(words, " "))
		}
	}
	return p, nil
}

// markers are the functions that put a mark of package knownbug on a test, themselves or through others.
func markers(funcs []*ast.FuncDecl) map[string]bool {
	marked := map[string]bool{"knownbug.Fails": true, "knownbug.MayFail": true}
	for before := 0; before < len(marked); {
		before = len(marked)
		for _, f := range funcs {
			for callee := range calls(f) {
				if marked[callee] {
					marked[f.Name.Name] = true
				}
			}
		}
	}
	return marked
}

// calls names what a function calls. For x.y() it has both "x.y" and "y", since x may be a package or a value.
func calls(f *ast.FuncDecl) map[string]bool {
	names := map[string]bool{}
	ast.Inspect(f, func(node ast.Node) bool {
		if call, ok := node.(*ast.CallExpr); ok {
			switch callee := call.Fun.(type) {
			case *ast.Ident:
				names[callee.Name] = true
			case *ast.SelectorExpr:
				names[callee.Sel.Name] = true
				if x, ok := callee.X.(*ast.Ident); ok {
					names[x.Name+"."+callee.Sel.Name] = true
				}
			}
		}
		return true
	})
	return names
}
