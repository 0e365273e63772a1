package fans

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/hls"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// fansMover is a named stock player that takes parts. It stays where its playlist is redirected, and may follow Content Steering.
type fansMover struct {
	h             *fansHall
	name, ticket  string
	web           *http.Client
	home, address string
	steering      string // empty if it follows none
	steered       float64
	pathway       string

	next, index int
	opened      fansSource
	openedAt    string // the link that sent the first part of its segment

	lastVideo, longest float64
	counts             map[string]int
}

func (h *fansHall) mover(link string, steered bool) *fansMover {
	number, ticket, from := h.newFan()
	m := &fansMover{h: h, name: fmt.Sprintf("player %d of %s (steered %v)", number, link, steered), ticket: ticket, web: h.web(from), next: -1, counts: map[string]int{}}
	base := h.url(link) + "/hls/" + ticket + "/main/"
	_, text, err := fansGet(h.ctx, m.web, base+"index.m3u8")
	rig.Must(h.t, err)
	lines := strings.Fields(text)
	m.home, m.lastVideo = base+lines[len(lines)-1], h.now()
	if m.address = m.home; steered {
		m.steering = base + "steering.json?folder=" + path.Dir(lines[len(lines)-1])
	}
	return m
}

// withQuery sets pairs of a key and a value in an address.
func withQuery(address string, pairs ...string) string {
	u, _ := url.Parse(address)
	query := u.Query()
	for pair := range slices.Chunk(pairs, 2) {
		query.Set(pair[0], pair[1])
	}
	u.RawQuery = query.Encode()
	return u.String()
}

// get gives the address that answered in the end, or nil unless the answer was a whole 200.
func (m *fansMover) get(address string) (*url.URL, []byte) {
	request, _ := http.NewRequestWithContext(m.h.ctx, http.MethodGet, address, nil)
	response, err := m.web.Do(request)
	if err != nil {
		m.counts["failed"]++
		return nil, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		m.counts[fmt.Sprint("status ", response.StatusCode)]++
		return nil, nil
	}
	return response.Request.URL, body
}

func (m *fansMover) steer() {
	var steering hls.Steering
	if at, body := m.get(m.steering); at == nil || json.Unmarshal(body, &steering) != nil || steering.Priority[0] == m.pathway {
		return
	}
	m.address, m.pathway, m.index = m.home, steering.Priority[0], 0
	for _, clone := range steering.Clones {
		if clone.ID == m.pathway {
			m.address = clone.Replacement.URIs["granted"]
		}
	}
}

// fetch takes a part or a whole segment, and tells how many parts that was.
func (m *fansMover) fetch(address string) int {
	at, video := m.get(address)
	if at == nil {
		return 0
	}
	var seq, index int
	h, folder, parts := m.h, path.Dir(at.Path), media.Parts
	if fields, _ := fmt.Sscanf(path.Base(at.Path), "%d.%d.m4s", &seq, &index); fields == 2 {
		parts = 1
	}
	source, err := h.verify(media.ParseID(path.Base(path.Dir(folder))), media.PositionOf(seq, index), parts, video)
	if index == 0 {
		m.opened, m.openedAt = source, at.Host
	}
	if err != nil || source.rung != m.opened.rung || at.Host != m.openedAt {
		h.breach("P113", "%s at %.2f s: %s from %s is %+v, and it began with %+v from %s: %v", m.name, h.now(), path.Base(at.Path), at.Host, source, m.opened, m.openedAt, err)
	}
	if m.counts[fmt.Sprintf("%d at %s", parts, at.Port())]++; parts == 1 {
		m.askOthers(at)
	}
	if had, _ := h.troubled("links", m.lastVideo, h.now()); !had && h.now()-m.lastVideo > 3 {
		h.breach("P122", "%s had no video from %.2f s to %.2f s", m.name, m.lastVideo, h.now())
	}
	m.lastVideo, m.longest = h.now(), max(m.longest, h.now()-m.lastVideo)
	return parts
}

// askOthers now and then asks the other links for a first part that one has sent, under the same name.
func (m *fansMover) askOthers(at *url.URL) {
	if !strings.HasSuffix(at.Path, "0.0.m4s") {
		return
	}
	_, file, _ := strings.Cut(strings.TrimPrefix(at.RequestURI(), "/hls/"), "/") // the ticket there may be good at that link alone
	for _, link := range m.h.venue.Links {
		if link.Public != at.Host {
			if status, _, _ := fansGet(m.h.ctx, m.web, withQuery("https://"+link.Public+"/hls/"+m.ticket+"/"+file, "sent-on", "1")); status == http.StatusOK {
				m.h.breach("P121", "%s at %.2f s: both %s and %s send %s", m.name, m.h.now(), at.Host, link.Public, path.Base(at.Path))
			}
		}
	}
}

// reload asks for the next playlist, and fetches all that is new in it.
func (m *fansMover) reload() {
	if m.steering != "" && m.h.now() > m.steered+1 {
		m.steered = m.h.now()
		m.steer()
	}
	at, text := m.get(withQuery(m.address, "_HLS_msn", fmt.Sprint(max(m.next, 0)), "_HLS_part", fmt.Sprint(m.index)))
	if at == nil {
		m.h.wait(0.3)
		return
	}
	m.address = at.String()
	l := fansParsePlaylist(m.address, string(text))
	end := l.first + len(l.segments)
	if m.next < max(end-2, l.first) {
		m.next, m.index = max(end-1, l.first), 0
	}
	for m.next <= end && len(l.parts[m.next-l.first]) > 0 {
		listed, got := l.parts[m.next-l.first], 0
		switch {
		case m.next < end && len(listed) == 1: // it lists whole segments
			got = m.fetch(listed[0])
		case m.index < len(listed):
			got = m.fetch(listed[m.index])
		default:
			return
		}
		if m.index += got; got == 0 { // it begins the segment again
			m.index = 0
			m.h.wait(0.2)
			return
		} else if m.index >= media.Parts {
			m.next, m.index = m.next+1, 0
		}
	}
}

// Links are drained and put back under players that take parts, at any moment of a segment. Some are killed meanwhile.
func TestNightHandovers(t *testing.T) {
	n := smallNight(t, fansSetup{links: 3, ladder: plan.Ladder{200, 350, 600}})
	rng, console, done := rand.New(rand.NewPCG(*seed, 121)), n.console(), make(chan struct{})
	all := []func(){func() {
		defer close(done)
		for round := range 12 {
			link := n.names('L')[rng.IntN(3)]
			n.wait(2 + 2*rng.Float64())
			n.note("%s is drained", link)
			rig.Must(t, console.Drain(n.ctx, link, true))
			if n.wait(1 + 6*rng.Float64()); round%4 == 3 {
				over := n.trouble("links")
				n.fail("kill", n.names('L')[rng.IntN(3)], 1)
				n.wait(4)
				over()
			}
			n.note("%s is put back", link)
			rig.Must(t, console.Drain(n.ctx, link, false))
		}
		n.wait(8)
	}}
	for i := range 12 {
		m := n.mover(n.names('L')[i%3], i%2 == 1)
		all = append(all, func() {
			for n.wait(0.01) {
				select {
				case <-done:
					if n.note("%s went at most %.2f s without video: %v", m.name, m.longest, m.counts); m.lastVideo < n.now()-3 {
						n.breach("P122", "%s has had no video since %.2f s", m.name, m.lastVideo)
					}
					return
				default:
					m.reload()
				}
			}
		})
	}
	together(all...)
	n.verdict()
}
