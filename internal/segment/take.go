package segment

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/plan"
)

// Take tells apart the contents that have gone by one feed's name. A live feed has a new take for each run of its
// encoder, and a replay is one take. Whoever makes the content draws the number, so no two need agree on it, and it is
// signed with every segment. Zero names no take.
type Take uint64

// MaxTake keeps a take exact in a browser's numbers.
const MaxTake Take = 1<<48 - 1

const takeDigits = 12

func (t Take) String() string { return fmt.Sprintf("%0*x", takeDigits, uint64(t)) }

// ID names one take of a feed, and so one content for ever. With no Take it is the feed's short name, which stands
// for whichever take is the feed's current one.
type ID struct {
	Feed string
	Take Take
}

// String is the full name, such as main~3f9a01c2b7e4, or the short name if there is no Take.
func (id ID) String() string {
	if id.Take == 0 {
		return id.Feed
	}
	return id.Feed + "~" + id.Take.String()
}

// ParseID undoes String. Any other text is taken whole as a short name, which no feed can have if it holds a '~'.
func ParseID(name string) ID {
	feed, digits, _ := strings.Cut(name, "~")
	take, err := strconv.ParseUint(digits, 16, 48)
	if id := (ID{feed, Take(take)}); err == nil && id.String() == name {
		return id
	}
	return ID{Feed: name}
}

// Ref names one of the take's segments.
func (id ID) Ref(seq int, rung plan.Rung) Ref {
	return Ref{Feed: id.Feed, Take: id.Take, Seq: seq, Rung: rung}
}
