package uplink

import (
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Goodbyes has the last phones to have said goodbye at an edge. They are kept, since no controller may be in reach at the time. It is safe for concurrent use.
type Goodbyes struct {
	mu    sync.Mutex // guards the rest
	last  []goodbye
	count int // all that there have been
}

type goodbye struct {
	viewer plan.ViewerID
	at     time.Time
}

// Note says that a phone has stopped watching.
func (g *Goodbyes) Note(viewer plan.ViewerID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.last = append(g.last[max(0, len(g.last)+1-proto.MaxGoodbyes):], goodbye{viewer, time.Now()})
	g.count++
}

// Since is what a connection lacks that has been told of so many, or nil, and how many that makes.
func (g *Goodbyes) Since(told int) (*proto.Goodbyes, int) {
	g.mu.Lock()
	news, count := g.last[max(0, len(g.last)-(g.count-told)):], g.count // Note only appends
	g.mu.Unlock()
	if len(news) == 0 {
		return nil, count
	}
	m, now := &proto.Goodbyes{List: make([]proto.Goodbye, len(news))}, time.Now()
	for i, bye := range news {
		m.List[i] = proto.Goodbye{Viewer: bye.viewer, Ago: now.Sub(bye.at)}
	}
	return m, count
}
