package venue

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
)

// The first part of a venue file is often a good venue file, with other values: 2 for 200, or the default. An origin
// that took it would expire replays. So the copy that a node gets opens with a checksum of the rest.
const checksumLine = "# Made by kestrel init. Do not edit. sha256:%x"

var (
	hasChecksum = regexp.MustCompile(`^# Made by kestrel init`)
	// Before there was a checksum, init always wrote etcd's prefix. Only etcd's files and profiling come after it.
	lastKey = regexp.MustCompile(`(?m)^ +prefix: .+\n`)
)

// Load reads and validates a node's copy of the venue file, and refuses one that is not whole.
func Load(path string) (*Venue, error) { return load(path, fitsChecksum) }

// LoadToCompare is Load for a file that nothing will run on. It also reads one from before there was a checksum, so that
// init keeps that venue's bounds on replays and its revoked nodes.
func LoadToCompare(path string) (*Venue, error) {
	return load(path, func(text []byte) bool {
		return fitsChecksum(text) || !hasChecksum.Match(text) && lastKey.Match(text) && bytes.HasSuffix(text, []byte("\n"))
	})
}

func load(path string, whole func(text []byte) bool) (*Venue, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if !whole(text) {
		return nil, fmt.Errorf("%s is cut short, or is not as this version's kestrel init made it: make any change in the venue's own file, run init, and copy this one again", path)
	}
	v, err := Parse(text)
	return v, inFile(path, err)
}

func fitsChecksum(text []byte) bool {
	first, rest, _ := bytes.Cut(text, []byte("\n"))
	return string(first) == fmt.Sprintf(checksumLine, sha256.Sum256(rest))
}

// LoadSource reads the file that an operator has written. Besides Validate's mistakes, it lists those that would keep
// some node from starting, or a camera off the air.
func LoadSource(path string) (v *Venue, text []byte, err error) {
	return loadSource(path, func(v *Venue) error { return errors.Join(v.Validate(), v.checkRuns()) })
}

// LoadDraft is LoadSource for a file that is still being written. Each value must be readable, but they need not make a venue.
func LoadDraft(path string) (*Venue, error) {
	v, _, err := loadSource(path, func(*Venue) error { return nil })
	return v, err
}

func loadSource(path string, check func(*Venue) error) (v *Venue, text []byte, err error) {
	if text, err = os.ReadFile(path); err != nil {
		return nil, nil, err
	}
	if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil {
		return nil, nil, inFile(path, err)
	}
	v, r, err := read(text)
	if err == nil {
		err = errors.Join(errors.Join(r.mistakes...), errors.Join(r.doubts...), check(v), checkOneDocument(text))
	}
	if err != nil {
		return nil, nil, inFile(path, err)
	}
	return v, text, nil
}

// checkOneDocument fails if anything but comments follows the first YAML document, which is all that is read.
func checkOneDocument(text []byte) error {
	if isOneDocument(text) {
		return nil
	}
	return cmp.Or(misindented(text), errors.New(`what follows a line of "---" or "..." would go unread: take that line out`))
}

func isOneDocument(text []byte) bool {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	_ = decoder.Decode(&yaml.Node{}) // read reports any mistake in that
	for {
		var more any
		if err := decoder.Decode(&more); err != nil || more != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

func inFile(path string, err error) error {
	if err != nil {
		return fmt.Errorf("%s:\n%w", path, err)
	}
	return nil
}

// Parse decodes a venue file and fills in the defaults. Its error lists every mistake, one a line.
func Parse(text []byte) (*Venue, error) {
	v, r, err := read(text)
	if err == nil {
		err = errors.Join(append(r.mistakes, v.Validate())...)
	}
	if err != nil {
		return nil, err
	}
	return v, nil
}

// read fails only if the text is not YAML. The reader has all else that is wrong with it.
func read(text []byte) (v *Venue, r reader, err error) {
	var document yaml.Node
	if err := yaml.Unmarshal(text, &document); err != nil {
		return nil, r, explainSyntax(text, err)
	}
	v, r.aliased = Default(), map[*yaml.Node]bool{}
	r.findAliases(&document)
	for _, root := range document.Content { // an empty file has none
		r.read(entryOf("", root), reflect.ValueOf(v).Elem())
	}
	return v, r, nil
}

// Text is the venue as a node's copy of the file.
func (v *Venue) Text() ([]byte, error) {
	text, err := yaml.Marshal(v)
	return fmt.Appendf(nil, checksumLine+"\n%s", sha256.Sum256(text), text), err
}

// Save replaces the file at path in one step, so a node that is reloading reads the old venue or the new.
func (v *Venue) Save(path string) error {
	text, err := v.Text()
	if err != nil {
		return err
	}
	return atomicfile.Write(path, text)
}
