package scenario

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// maxFileBytes bounds what a gzip file may unpack to. A million seats take a sixth of it.
const maxFileBytes = 1 << 30

// Load reads and validates a scenario file, plain or gzip.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and validates a scenario, plain or gzip.
func Parse(data []byte) (*Scenario, error) {
	data, err := unpack(data)
	if err != nil {
		return nil, err
	}
	s := &Scenario{}
	// The lists are decoded one entry at a time, so that an error can say which.
	file := struct {
		*Scenario
		Feeds   []json.RawMessage `json:"feeds"`
		Links   []json.RawMessage `json:"links"`
		Viewers []json.RawMessage `json:"viewers"`
		Events  []json.RawMessage `json:"events"`
	}{Scenario: s}
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, errors.New(explain("", data, err))
	}
	var m mistakes
	s.Feeds = decodeEach[Feed](&m, "feeds", file.Feeds)
	s.Links = decodeEach[Link](&m, "links", file.Links)
	s.Viewers = decodeEach[Viewer](&m, "viewers", file.Viewers)
	for i, e := range decodeEach[eventInFile](&m, "events", file.Events) {
		s.Events = append(s.Events, e.event(&m, i))
	}
	if err := m.err(); err != nil {
		return nil, err
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

func unpack(data []byte) ([]byte, error) {
	if !bytes.HasPrefix(data, []byte{0x1f, 0x8b}) {
		return data, nil
	}
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(r, maxFileBytes))
	}
	if err != nil {
		return nil, fmt.Errorf("cannot unpack: %w", err)
	}
	return data, nil
}

func decodeEach[T any](m *mistakes, list string, entries []json.RawMessage) []T {
	values := make([]T, len(entries))
	for i, entry := range entries {
		if err := json.Unmarshal(entry, &values[i]); err != nil {
			m.add("%s", explain(fmt.Sprintf("%s[%d].", list, i), entry, err))
		}
	}
	return values
}

// explain words a decoding error so that it names the field and the value.
func explain(prefix string, data []byte, err error) string {
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		line := 1 + bytes.Count(data[:min(int(syntax.Offset), len(data))], []byte("\n"))
		return fmt.Sprintf("not JSON: %v (line %d, byte %d)", err, line, syntax.Offset)
	}
	wrong, ok := errors.AsType[*json.UnmarshalTypeError](err)
	if !ok {
		return prefix + err.Error()
	}
	field := strings.NewReplacer("Scenario.", "", "eventFields.", "").Replace(wrong.Field)
	wanted := map[reflect.Kind]string{
		reflect.Int: "a whole number", reflect.Float64: "a number", reflect.String: "a string", reflect.Bool: "true or false",
		reflect.Slice: "a list", reflect.Map: "an object", reflect.Struct: "an object",
	}[wrong.Type.Kind()]
	return fmt.Sprintf("%s: %s is not %s", cmp.Or(strings.TrimSuffix(prefix+field, "."), "the scenario"),
		valueBefore(data[:min(int(wrong.Offset), len(data))]), wanted)
}

// valueBefore is the JSON value with which the text ends, or begins to.
func valueBefore(text []byte) string {
	switch {
	case bytes.HasSuffix(text, []byte("[")):
		return "a list"
	case bytes.HasSuffix(text, []byte("{")):
		return "an object"
	case bytes.HasSuffix(text, []byte(`"`)):
		return fmt.Sprintf("%.40s", text[max(0, bytes.LastIndexByte(text[:len(text)-1], '"')):])
	}
	return fmt.Sprintf("%.40s", text[bytes.LastIndexAny(text, ":,[ \t\r\n")+1:])
}

// eventFields is an Event without its MarshalJSON.
type eventFields Event

// eventInFile tells a field that is left out from one that is zero.
type eventInFile struct {
	AtS *float64 `json:"at_s"`
	eventFields
	Viewer *int       `json:"viewer,omitempty"`
	Kbps   *plan.Kbps `json:"kbps,omitempty"`
	ForS   *float64   `json:"for_s,omitempty"`
}

func (f eventInFile) event(m *mistakes, i int) Event {
	e := Event(f.eventFields)
	e.AtS = required(m, i, "at_s", f.AtS)
	switch e.Do {
	case Watch, Seek, Leave, Move:
		e.Viewer = required(m, i, "viewer", f.Viewer)
	case Rate:
		e.Kbps = required(m, i, "kbps", f.Kbps)
	case Kill:
		e.Disk = cmp.Or(e.Disk, DiskKept)
	case Cut:
		e.From = cmp.Or(e.From, FromAll)
	}
	if f.ForS != nil {
		if e.ForS = *f.ForS; e.ForS == 0 {
			m.add("events[%d].for_s: 0 is no time at all; leave it out for a fault that lasts to the end", i)
		}
	}
	return e
}

func required[T any](m *mistakes, event int, field string, value *T) (zero T) {
	if value == nil {
		m.add("events[%d].%s: missing", event, field)
		return zero
	}
	return *value
}

// MarshalJSON writes only the fields that the event's action has.
func (e Event) MarshalJSON() ([]byte, error) {
	f := eventInFile{AtS: &e.AtS, eventFields: eventFields(e)}
	if !e.IsFault() {
		f.Viewer = &e.Viewer
	}
	if e.Do == Rate {
		f.Kbps = &e.Kbps
	}
	if e.ForS != 0 {
		f.ForS = &e.ForS
	}
	return json.Marshal(f)
}

// Write writes the scenario as plain JSON.
func (s *Scenario) Write(w io.Writer) error { return json.NewEncoder(w).Encode(s) }

// Save writes the scenario to a file, with gzip if the name ends in .gz.
func (s *Scenario) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if !strings.HasSuffix(path, ".gz") {
		return errors.Join(s.Write(file), file.Close())
	}
	packed := gzip.NewWriter(file)
	return errors.Join(s.Write(packed), packed.Close(), file.Close())
}
