package trust

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Subjects reads those that an operator has typed, or passed from a file. It drops what cannot be seen at their ends, and so
// a blank line. A subject that could not be typed again is an error, since its ticket could not be revoked by name.
func Subjects(typed []string) (subjects []string, _ error) {
	for _, text := range typed {
		switch subject := trimUnseen(text); {
		case text == "":
			return nil, errNoSubject
		case !utf8.ValidString(subject):
			return nil, fmt.Errorf("the subject %q is not in UTF-8: save the list in that encoding", subject)
		case strings.ContainsFunc(subject, unicode.IsControl):
			return nil, fmt.Errorf("the subject %.60q has a line end or another control character: give each subject as an argument of its own", subject)
		case subject != "":
			subjects = append(subjects, subject)
		}
	}
	if len(subjects) == 0 && len(typed) > 0 {
		return nil, errNoSubject
	}
	return subjects, nil
}

var errNoSubject = errors.New("a subject is empty")

// trimUnseen drops spaces, line ends, byte-order marks and the like.
func trimUnseen(text string) string {
	return strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

// viewerCalled is ViewerOf, but takes the number of a hashed subject for itself.
func viewerCalled(name string) plan.ViewerID {
	if hashed, err := strconv.ParseUint(name, 10, 64); err == nil && hashed >= 1<<63 {
		return plan.ViewerID(hashed)
	}
	return ViewerOf(name)
}
