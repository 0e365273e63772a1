package main

import (
	"fmt"
	"go/ast"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// needs is what a test asks of the suite. It is declared in comments of test files, each of which amends the one before:
//
//	//suite:tree WORD...     for this folder and those under it
//	//suite:package WORD...  for this package
//	//suite:test WORD...     in a test's doc comment
//
// The words are listed in docs/testing.md.
type needs struct {
	quick  bool          // it is in the first tier, so it passes on busy cores
	cores  float64       // reserved while it runs; zero if it waits on no real clock
	own    bool          // it has a process of its own; otherwise it shares one with its package's tests of the same needs
	takes  time.Duration // roughly; long jobs start first
	flags  string        // for the test program, each after a space
	noRace bool          // of a package only
}

// undeclared suits any test: real clocks, the race detector, and a lane to itself.
var undeclared = needs{cores: laneWidth}

// amend applies the comments that begin with //suite:SCOPE.
func (n *needs) amend(scope string, comments ...*ast.CommentGroup) error {
	for _, words := range directives(comments...) {
		if !slices.Contains([]string{"tree", "package", "test"}, words[0]) {
			return fmt.Errorf("//suite:%s is none of tree, package and test", words[0])
		}
		if words[0] != scope {
			continue
		}
		for _, word := range words[1:] {
			if err := n.apply(word, scope); err != nil {
				return fmt.Errorf("//suite:%s %s: %w", scope, word, err)
			}
		}
	}
	return nil
}

func (n *needs) apply(word, scope string) (err error) {
	switch key, value, _ := strings.Cut(word, "="); {
	case word == "quick", word == "full":
		n.quick = word == "quick"
	case word == "virtual":
		n.cores = 0
	case word == "alone":
		n.cores = math.Inf(1)
	case key == "cores":
		if n.cores, err = strconv.ParseFloat(value, 64); err != nil || !(n.cores >= 1) {
			return fmt.Errorf("%q is not a number from 1 up", value)
		}
	case word == "own-process":
		n.own = true
	case key == "takes":
		n.takes, err = time.ParseDuration(value)
	case strings.HasPrefix(word, "-"):
		n.flags += " " + word
	case (word == "race" || word == "no-race") && scope != "test":
		n.noRace = word == "no-race"
	default:
		return fmt.Errorf("docs/testing.md lists no such word for a %s", scope)
	}
	return err
}

// directives gives the words of each //suite: comment, the first of which is its scope.
func directives(comments ...*ast.CommentGroup) (all [][]string) {
	for _, group := range comments {
		if group == nil {
			continue
		}
		for _, comment := range group.List {
			if rest, ok := strings.CutPrefix(comment.Text, "//suite:"); ok {
				all = append(all, strings.Split(strings.TrimSpace(rest), " "))
			}
		}
	}
	return all
}
