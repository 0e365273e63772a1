package ingest

import (
	"reflect"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Each seq begins with a declaration, which mostly says nothing new. At an origin that is far behind, a seq's parts come in one or two
// calls, so those would be a third of its work, and double the wait. It is spared any that is the same as the last.

// redeclareEvery bounds how old a camera's Signal gets meanwhile.
const redeclareEvery = 10 * time.Second

// declarations has what each origin has last been told of each camera. The zero value is ready for use.
type declarations struct {
	tired sync.Map // by origin, as of its last answer to a part
	last  sync.Map // by origin and short name
}

type declaration struct {
	id    media.ID
	feed  Feed
	rank  rank
	marks string
}

type dated struct {
	declaration
	at time.Time
}

func (c *Client) declarationOf(id media.ID, f Feed) declaration {
	c.mu.Lock()
	defer c.mu.Unlock()
	f.Began, f.Revised, f.Signal = time.Time{}, false, Feed{}.Signal
	return declaration{id, f, c.ranks[id], c.marks.query(id.Feed)}
}

func (d *declarations) note(origin string, told declaration) {
	d.last.Store([2]string{origin, told.id.Feed}, dated{told, time.Now()})
}

func (d *declarations) needless(origin string, next declaration) bool {
	tired, _ := d.tired.Load(origin)
	last, ok := d.last.Load([2]string{origin, next.id.Feed})
	return tired == true && ok && time.Since(last.(dated).at) < redeclareEvery && reflect.DeepEqual(last.(dated).declaration, next)
}
