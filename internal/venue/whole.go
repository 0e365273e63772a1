package venue

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v3"
)

// EndMark is the last line of an operator's file, and shows that the file is whole. It is a comment, so that every version can read
// the file, and nothing that is added after it goes unread.
const EndMark = "# end of venue"

// formerCacheMB are the defaults of cache_mb that older versions wrote into the nodes' files.
var formerCacheMB = []int{48, 80}

// IsWhole tells whether an operator's file shows that it was not cut short.
func IsWhole(text []byte) bool {
	return fitsChecksum(text) || bytes.HasSuffix(bytes.TrimSpace(text), []byte("\n"+EndMark))
}

// CheckWhole fails if an operator's file may have been cut short. A file needs the EndMark if it speaks of it, as the sample's first
// line does, or if the last one did. Any other may do without, but then cannot drop anything that the last venue had.
//
// last and lastText are nil if they are not known.
func CheckWhole(text []byte, last *Venue, lastText []byte) error {
	switch {
	case IsWhole(text):
		return nil
	case bytes.Contains(text, []byte(EndMark)) || bytes.Contains(lastText, []byte(EndMark)):
		return errors.New("its last line is not the mark of its end")
	case last == nil:
		return nil
	}
	v, err := Parse(text)
	if err != nil {
		return err
	}
	if lastText == nil && v.CacheMB == 0 && slices.Contains(formerCacheMB, last.CacheMB) {
		v.CacheMB = last.CacheMB // the file need never have had it, and no link's cache shrinks by its going
	}
	var written any
	was, errWas := last.values()
	is, errIs := v.values()
	if err := errors.Join(errWas, errIs, yaml.Unmarshal(text, &written)); err != nil {
		return err
	}
	if key := dropped("", was, is, written); key != "" {
		return fmt.Errorf("it lacks %s, which the venue had", key[1:])
	}
	if !bytes.HasSuffix(text, []byte("\n")) && !reflect.DeepEqual(was, is) {
		return errors.New("it has changed, and ends within a line")
	}
	return nil
}

// values is the venue as maps, lists and scalars.
func (v *Venue) values() (all any, err error) {
	text, err := yaml.Marshal(v)
	if err == nil {
		err = yaml.Unmarshal(text, &all)
	}
	return all, err
}

// dropped is the first key, at or under this one, whose value has changed because it is no longer written. It is empty if there is none.
func dropped(key string, was, is, written any) string {
	if written == nil && !reflect.DeepEqual(was, is) {
		return key
	}
	switch was := was.(type) {
	case map[string]any:
		is, _ := is.(map[string]any)
		written, _ := written.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(was)) {
			if found := dropped(key+"."+name, was[name], is[name], written[name]); found != "" {
				return found
			}
		}
	case []any:
		is, _ := is.([]any)
		written, _ := written.([]any)
		if min(len(is), len(written)) < len(was) && !reflect.DeepEqual(was, is) {
			return fmt.Sprintf("%s[%d]", key, len(written))
		}
		for i := range min(len(was), len(written)) {
			if found := dropped(fmt.Sprintf("%s[%d]", key, i), was[i], is[i], written[i]); found != "" {
				return found
			}
		}
	}
	return ""
}
