package ingest

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An origin that is cut off from the other nodes may still have the encoder and some fans. So the encoder carries blackouts (media.Mark)
// from each origin to all others.

// MarksHeader is in an origin's answer to an encoder whose camera has been blacked out. The encoder brings what it has as ?blackouts=.
const MarksHeader = "Kestrel-Blackouts"

// mostMarks bounds those that are carried for one camera. An origin tells of those that stand, or of one lift.
const mostMarks = 8

// FormatMarks writes full names, with commas between them.
func FormatMarks(camera string, marks []media.Take) string {
	var names []string
	for _, mark := range marks {
		names = append(names, media.ID{Feed: camera, Take: mark}.String())
	}
	return strings.Join(names, ",")
}

// ParseMarks undoes that for one camera, and leaves out anything else.
func ParseMarks(camera, text string) (marks []media.Take) {
	for name := range strings.SplitSeq(text, ",") {
		if id := media.ParseID(name); id.Feed == camera && id.Take.Blackout().IsBlackout() {
			marks = append(marks, id.Take)
		}
	}
	return marks
}

// marks are those that a client has been given.
type marks struct {
	mu       sync.Mutex
	byCamera map[string][]media.Take // the last to be ordered last
	heardAt  map[string]time.Time    // when a camera's last new one came
	carrier  media.Take              // tells this client from a camera's other encoder
}

func (m *marks) hear(header string) {
	if header == "" {
		return
	}
	camera, _, _ := strings.Cut(header, "~")
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byCamera == nil {
		m.byCamera, m.heardAt, m.carrier = map[string][]media.Take{}, map[string]time.Time{}, NewTake()
	}
	all := slices.Concat(m.byCamera[camera], ParseMarks(camera, header))
	slices.SortFunc(all, func(a, b media.Take) int { return cmp.Or(cmp.Compare(a.OrderedAt(), b.OrderedAt()), cmp.Compare(a, b)) })
	all = slices.Compact(all)
	if all = all[max(0, len(all)-mostMarks):]; !slices.Equal(all, m.byCamera[camera]) {
		m.byCamera[camera], m.heardAt[camera] = all, time.Now()
	}
}

func (m *marks) newest(camera string) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.heardAt[camera]
}

// query goes on the end of another.
func (m *marks) query(camera string) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.byCamera[camera]) == 0 {
		return ""
	}
	return "&carrier=" + m.carrier.String() + "&blackouts=" + FormatMarks(camera, m.byCamera[camera])
}
