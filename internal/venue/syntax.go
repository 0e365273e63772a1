package venue

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// slips are the usual reasons why a file is not YAML. The parser's own message names none of them, and often another line.
var slips = []struct {
	line  *regexp.Regexp
	cause string
}{
	{regexp.MustCompile(`^[ -]*\t`), "is indented with a tab: use spaces"},
	{regexp.MustCompile(`^[ -]*(\w+:)?\x{a0}`), "has a no-break space, as text from a web page may: use ordinary spaces"},
	{regexp.MustCompile(`^[^#"']*[“”„‘]`), `has curly quotes: use straight ones (")`},
	{regexp.MustCompile(`^[^#]*\{[^}]* #.*\}`), "has a # within { }, where it starts a comment: put the value in quotes"},
	{regexp.MustCompile(`^[ -]*\w+: +[^\s"'{\[#&][^#]*: `), `has ": " within a value: put the value in quotes`},
	{regexp.MustCompile(`^[^#]*\blinks: *\[([^#]*, *)?\*|^ *- \*-`), "has a pattern that starts with *: put it in quotes"},
	{regexp.MustCompile("^```"), "is a Markdown fence: take it out, and the one at the end"},
	{regexp.MustCompile(`^ *\w+:[^\s\x{a0}]`), "has no space after its colon"},
}

// filledEmptyList is what is left by taking the # off the examples under a key.
var filledEmptyList = regexp.MustCompile(`(?m)^(\w+): *\[\].*\n(\s*#.*\n)*\s*- `)

// explainSyntax adds the likely causes to the parser's error. It quotes no line, since one may hold a password.
func explainSyntax(text []byte, err error) error {
	if !utf8.Valid(text) {
		return errors.New("the file is not in UTF-8: save it in that encoding")
	}
	var causes []error
	lines := strings.Split(string(text), "\n")
	for _, slip := range slips {
		if i := slices.IndexFunc(lines, slip.line.MatchString); i >= 0 {
			causes = append(causes, fmt.Errorf("line %d %s", i+1, slip.cause))
		}
	}
	if list := filledEmptyList.FindSubmatch(text); list != nil {
		causes = append(causes, fmt.Errorf("%s has items under [], which means none: take the [] out", list[1]))
	}
	return errors.Join(append(causes, cmp.Or(misindented(text), err))...)
}
