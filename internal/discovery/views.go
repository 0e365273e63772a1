package discovery

import (
	"encoding/base64"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/rights"
)

// A ticket may open only some feeds. Its holder's programme is the edge's, less some entries, and its version is the edge's with a mask of
// those. So the edge keeps nothing for any ticket, and all who are shown the same share one reply.

// Viewer is who asks. Nil is one who is shown everything.
type Viewer interface {
	Shows(rights.Footage) bool
	// NextChange is when it may next be shown more or less, or zero.
	NextChange() time.Time
}

// mask has a bit for each feed and each angle of a programme, in order, which is set if that is left out. It is empty if none is.
type mask string

const beforeMask = "."

// mostMasks bounds the replies that are kept, since tickets and askers choose the masks.
const mostMasks = 256

func maskOf(v Viewer, lists ...[]Feed) mask {
	if v == nil {
		return ""
	}
	var bits []byte
	place := 0
	note := func(f rights.Footage) {
		if !v.Shows(f) {
			bits = append(bits, make([]byte, place/8+1-len(bits))...)
			bits[place/8] |= 1 << (place % 8)
		}
		place++
	}
	for _, feeds := range lists {
		for _, f := range feeds {
			note(f.footage)
			for _, angle := range f.Angles {
				note(angle.footage)
			}
		}
	}
	return mask(base64.RawURLEncoding.EncodeToString(bits))
}

func (m mask) version(whole string) string {
	if m == "" {
		return whole
	}
	return whole + beforeMask + string(m)
}

func splitVersion(version string) (whole string, m mask) {
	whole, text, _ := strings.Cut(version, beforeMask)
	return whole, mask(text)
}

// apply lists a replay whose first camera is left out under the next that is not.
func (m mask) apply(p Programme) Programme {
	if m == "" {
		return p
	}
	bits, _ := base64.RawURLEncoding.DecodeString(string(m)) // one that an asker has made up spoils only its own answer
	place := -1
	leftOut := func() bool { place++; return place/8 < len(bits) && bits[place/8]&(1<<(place%8)) != 0 }
	shown := func(all []Feed) (feeds []Feed) {
		for _, f := range all {
			closed, angles := leftOut(), []Angle(nil)
			for _, angle := range f.Angles {
				if !leftOut() {
					angles = append(angles, angle)
				}
			}
			if f.Angles = angles; !closed {
				feeds = append(feeds, f)
			} else if len(angles) > 0 {
				a := angles[0]
				feeds = append(feeds, Feed{
					Name: a.Name, Take: a.Take, Title: f.Title, Length: a.Length, Created: f.Created, Dates: a.Dates, Doubts: a.Doubts,
					EndMs: a.EndMs, Camera: a.Title, Angles: slices.Clip(angles[1:]),
				})
			}
		}
		return feeds
	}
	p.Version, p.Feeds = m.version(p.Version), append([]Feed{}, shown(p.Feeds)...)
	p.Earlier = shown(p.Earlier)
	return p
}

// viewerOf answers the request itself if it cannot tell.
func (s *Server) viewerOf(w http.ResponseWriter, r *http.Request) (_ Viewer, ok bool) {
	if s.Viewers == nil {
		return nil, true
	}
	v, err := s.Viewers(r)
	if err != nil {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Retry-After", "1")
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
	return v, err == nil
}
