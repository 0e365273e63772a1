package venue

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// reader fills a struct from YAML, by its fields' types and yaml tags.
//
// YAML's own reading guesses a type from how a value is spelt, and then converts it: 300.000 becomes 300, 010 becomes 8,
// and #e30613 becomes nothing. Here the field decides, and the text as it was typed must fit it. So each value is read as
// it was meant, or is reported with its key, its line and the cause.
type reader struct {
	// mistakes could not be read. doubts were read, but a person has probably meant something else. A file that
	// kestrel init wrote is not refused for those.
	mistakes, doubts mistakes
	aliased          map[*yaml.Node]bool
}

// entry is one value in the file.
type entry struct {
	*yaml.Node
	key     string
	comment string // at the end of its line
	prose   bool   // its field is tagged venue:"prose", and may hold any words
}

func entryOf(key string, n *yaml.Node) entry {
	if n.Kind == yaml.AliasNode {
		n = n.Alias
	}
	return entry{Node: n, key: strings.TrimPrefix(key, "."), comment: n.LineComment}
}

func (m *mistakes) addAt(e entry, format string, args ...any) {
	if e.key == "" {
		e.key = "the file"
	}
	m.add(e.key, "%s (line %d)", fmt.Sprintf(format, args...), e.Line)
}

// findAliases comes before read.
func (r *reader) findAliases(n *yaml.Node) {
	r.aliased[n.Alias] = true
	for _, inner := range n.Content {
		r.findAliases(inner)
	}
}

func (r *reader) read(e entry, into reflect.Value) {
	if e.Kind == yaml.ScalarNode && into.Kind() == reflect.String && e.Anchor != "" && e.Style == 0 && !r.aliased[e.Node] {
		r.doubts.addAt(e, `would lose "&%s", which YAML takes for an anchor: put the value in quotes`, e.Anchor)
	}
	switch {
	case e.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(e.Tag, "!!"):
		r.mistakes.addAt(e, "starts with %q, which YAML takes for a tag: put the value in quotes", e.Tag)
	case e.ShortTag() == "!!null":
		r.readNothing(e, into)
	case into.Kind() == reflect.Struct:
		r.readKeys(e, into, map[*yaml.Node]bool{})
	case into.Kind() == reflect.Slice:
		r.readList(e, into)
	case e.Kind != yaml.ScalarNode:
		r.mistakes.addAt(e, "is a list or has keys, want one value: put it in quotes")
	case into.Kind() == reflect.String:
		r.readText(e, into)
	default:
		hasDefault := !into.IsZero()
		if err := setScalar(into, strings.TrimSpace(e.Value)); err != nil {
			r.mistakes.addAt(e, "cannot be %q: %v", e.Value, err)
		} else if hasDefault && into.IsZero() {
			r.doubts.addAt(e, "cannot be %q: leave the key out for its default", e.Value)
		}
	}
}

var (
	// People put a space after the # of a comment, and none in "Camera #2", "#GoKestrels" or a colour.
	tightComment   = regexp.MustCompile(`^#[^\s#]`)
	numberComment  = regexp.MustCompile(`^#(\d|\s+\d+\s*(#|$))`)
	curlyQuotes    = regexp.MustCompile(`^[“”„‘’«].*[“”‘’»]$`)
	splitThousands = regexp.MustCompile(`^\d{1,2},\d{3}$`)
)

// readNothing leaves a field as it is. That is what was meant only where the field may be empty.
func (r *reader) readNothing(e entry, into reflect.Value) {
	mayBeEmpty := into.Kind() == reflect.String || into.Kind() == reflect.Slice
	switch {
	case into.Kind() == reflect.String && tightComment.MatchString(e.comment):
		r.doubts.addAt(e, "has no value, since # starts a comment: put the value in quotes, as in %q", strings.Fields(e.comment)[0])
	case into.Kind() == reflect.Struct, mayBeEmpty && into.IsZero():
	default:
		r.doubts.addAt(e, "has no value: give it one, or leave the key out")
	}
}

func (r *reader) readText(e entry, into reflect.Value) {
	into.SetString(e.Value)
	switch {
	case e.Style != 0: // it is in quotes
	case curlyQuotes.MatchString(e.Value):
		r.doubts.addAt(e, `is in curly quotes, which would be part of the value: use straight ones (")`)
	case numberComment.MatchString(e.comment), e.prose && tightComment.MatchString(e.comment):
		r.doubts.addAt(e, "would end before %q, since # starts a comment: put the value in quotes", e.comment)
	}
}

func (r *reader) readList(e entry, into reflect.Value) {
	if e.Kind != yaml.SequenceNode {
		r.mistakes.addAt(e, `is not a list: write [a, b], or start each item with "- "`)
		return
	}
	into.Set(reflect.MakeSlice(into.Type(), len(e.Content), len(e.Content)))
	for i, n := range e.Content {
		item := entryOf(fmt.Sprintf("%s[%d]", e.key, i), n)
		if i > 0 && splitsNumber(e.Content[i-1], n) {
			r.doubts.addAt(item, "%s,%s is two items: write one number with no comma, or put a space after it", e.Content[i-1].Value, n.Value)
		}
		r.read(item, into.Index(i))
	}
}

// splitsNumber tells whether two items are written as 1,400 is.
func splitsNumber(a, b *yaml.Node) bool {
	return a.Line == b.Line && b.Column == a.Column+len(a.Value+",") && splitThousands.MatchString(a.Value+","+b.Value)
}

// readKeys reads a mapping, after those that it takes in with "<<". merged keeps it from reading one of them twice.
func (r *reader) readKeys(e entry, into reflect.Value, merged map[*yaml.Node]bool) {
	if e.Kind != yaml.MappingNode {
		r.mistakes.addAt(e, `has no keys, want "key: value", with a space after the colon, and not a no-break one`)
		return
	}
	merged[e.Node] = true
	for _, n := range mergesOf(e.Node) {
		if other := entryOf(e.key, n); !merged[other.Node] {
			r.readKeys(other, into, merged)
		}
	}
	lines := map[string]int{}
	for i := 0; i < len(e.Content); i += 2 {
		name := entryOf(e.key+"."+e.Content[i].Value, e.Content[i])
		value := entryOf(name.key, e.Content[i+1])
		switch field, known := fieldOf(into.Type(), name.Value); {
		case lines[name.Value] > 0:
			r.mistakes.addAt(name, "is given twice, first on line %d", lines[name.Value])
		case name.Value == mergeKey:
		case known:
			value.comment += name.comment
			value.prose = field.Tag.Get("venue") == "prose"
			r.read(value, into.FieldByIndex(field.Index))
		case e.Style == yaml.FlowStyle && value.ShortTag() == "!!null":
			r.mistakes.addAt(name, "no such key: within { } a comma ends a value, so write numbers without one, and text in quotes")
		default:
			r.mistakes.addAt(name, "no such key")
		}
		lines[name.Value] = name.Line
	}
}

const mergeKey = "<<"

// mergesOf lists the mappings that one takes in, those that overrule the others last.
func mergesOf(mapping *yaml.Node) (all []*yaml.Node) {
	for pair := range slices.Chunk(mapping.Content, 2) {
		switch {
		case pair[0].Value != mergeKey:
		case pair[1].Kind == yaml.SequenceNode:
			all = append(all, pair[1].Content...)
		default:
			all = append(all, pair[1])
		}
	}
	slices.Reverse(all)
	return all
}

func fieldOf(t reflect.Type, key string) (reflect.StructField, bool) {
	return find(reflect.VisibleFields(t), func(f reflect.StructField) bool {
		name, _, _ := strings.Cut(f.Tag.Get("yaml"), ",")
		return name != "" && name == key
	})
}
