package playlist

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"time"
)

// A DASH manifest with no timeline never changes. It numbers its segments by its server's clock, which may differ from ours. So that only
// says where to look, and each segment is asked for until it appears.

// maxAsked bounds one look, since a server may answer for any name.
const maxAsked = 4 * lagSegments

type numbering struct {
	Media  string  `xml:"media,attr"`
	First  string  `xml:"startNumber,attr"`
	Length float64 `xml:"duration,attr"`
	Offset float64 `xml:"presentationTimeOffset,attr"`
	Early  string  `xml:"availabilityTimeOffset,attr"` // segments appear before they have ended

	began time.Time
	tick  float64
}

var numberField = regexp.MustCompile(`\$Number(%0\d\d?d)?\$`)

// findNewest makes a numbered listing like one with a timeline, unless its segments are not where it says.
func (f *Follower) findNewest(ctx context.Context, l *listing, base *url.URL) {
	n := l.numbered
	first, _ := strconv.Atoi(cmp.Or(n.First, "1")) // as for began
	length, field := time.Duration(n.Length*n.tick), numberField.FindStringSubmatch(n.Media)
	if length <= 0 || field == nil {
		return
	}
	exists := func(index int) bool {
		at, err := base.Parse(numberField.ReplaceAllLiteralString(n.Media, fmt.Sprintf(cmp.Or(field[1], "%d"), first+index)))
		return err == nil && f.Exists(ctx, at)
	}
	count := f.last.found
	if was := f.last.numbered; was == nil || !was.began.Equal(n.began) || f.last.newest == 0 || time.Since(f.grew) > lagSegments*length {
		if count = max(0, int(time.Since(n.began)/length)-lagSegments+1); count > 0 && !exists(count-1) {
			l.found, l.edge, l.newest, l.target, l.tail = f.last.found, f.last.edge, f.last.newest, f.last.target, f.last.tail
			return
		}
	}
	for most := count + maxAsked; exists(count); count++ {
		if count == most {
			return
		}
	}
	l.found, l.edge, l.newest = count, time.Duration((n.Offset+float64(count)*n.Length)*n.tick), length
	l.target, l.tail = max(time.Second, length.Round(time.Second)), strconv.Itoa(count)
}
