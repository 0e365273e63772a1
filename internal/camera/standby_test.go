package camera

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// pair is two encoders, and origins that give fans the take that began last.
type pair struct {
	mu    sync.Mutex
	began time.Time
	down  bool // the origins are
	// ended says that a blackout or a lift, which came at marked, has ended the take, and that its encoder has yet to begin the next.
	ended  bool
	marked time.Time
	takes  []*pairTake
	story  []string
}

type pairTake struct {
	*pair
	encoder string
	newest  time.Time
	closed  bool
}

func (t *pairTake) Post(p ingest.Parcel) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if (t.down || t.ended) && !t.newest.IsZero() {
		return
	} else if t.newest.IsZero() {
		t.story = append(t.story, fmt.Sprintf("%s at %.1f from %d", t.encoder, time.Since(t.began).Seconds(), 2*p.Seq+p.Sent))
	}
	t.newest = time.Now()
}

func (t *pairTake) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
}

func (p *pair) encoder(ctx context.Context, name string) outbox {
	var mine *pairTake
	t := &turns{standby: name == "standby", log: slog.New(slog.DiscardHandler)}
	t.begin = func(context.Context) outbox {
		p.mu.Lock()
		defer p.mu.Unlock()
		mine = &pairTake{pair: p, encoder: name}
		p.takes = append(p.takes, mine)
		return mine
	}
	t.ask = func(context.Context, bool) (ingest.Air, error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.down {
			return ingest.Air{}, errors.New("no origin answers")
		} else if len(p.takes) == 0 {
			return ingest.Air{}, nil
		}
		last := p.takes[len(p.takes)-1]
		return ingest.Air{Known: true, Mine: last == mine && !last.closed && !p.ended, Silence: time.Since(last.newest), Marked: p.marked}, nil
	}
	return t.start(ctx)
}

func TestAStandbyTakesOverWithWhatItHasKeptAndTheMainEncoderReclaimsTheFeed(t *testing.T) {
	type spell struct{ from, to int } // in seconds
	for name, c := range map[string]struct {
		main, standby, origins spell // for which each is silent
		lift                   spell // from one until fans get the next take
		want                   string
	}{
		"nothing fails":           {want: "main at 0.3 from 0"},
		"the main one fails":      {main: spell{10, 99}, want: "main at 0.3 from 0, standby at 10.5 from 6"},
		"and returns":             {main: spell{10, 15}, want: "main at 0.3 from 0, standby at 10.5 from 6, main at 45.1 from 40"},
		"and the other fails":     {main: spell{10, 15}, standby: spell{20, 99}, want: "main at 0.3 from 0, standby at 10.5 from 6, main at 20.5 from 16"},
		"it never starts":         {main: spell{0, 99}, want: "standby at 3.3 from 0"},
		"the camera has a gap":    {main: spell{10, 15}, standby: spell{10, 15}, want: "main at 0.3 from 0"},
		"no origin answers":       {origins: spell{10, 20}, want: "main at 0.3 from 0"},
		"nor at the start":        {origins: spell{0, 20}, want: "main at 3.3 from 0"},
		"a blackout is lifted":    {lift: spell{10, 14}, want: "main at 0.3 from 0"},
		"as the main one fails":   {lift: spell{10, 14}, main: spell{11, 99}, want: "main at 0.3 from 0, standby at 15.1 from 12"},
		"and it fails just after": {lift: spell{10, 13}, main: spell{14, 99}, want: "main at 0.3 from 0, standby at 14.5 from 12"},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &pair{began: time.Now()}
			outs := []outbox{p.encoder(t.Context(), "main"), p.encoder(t.Context(), "standby")}
			time.Sleep(media.PartTime / 4)
			for at := range media.PositionOf(30, 0) {
				within := func(s spell) bool { return s.from*5 <= int(at) && int(at) < s.to*5 }
				p.mu.Lock()
				if within(c.lift) && !p.ended {
					p.marked = time.Now()
				}
				p.down, p.ended = within(c.origins), within(c.lift)
				p.mu.Unlock()
				for i, silent := range []spell{c.main, c.standby} {
					if !within(silent) {
						outs[i].Post(ingest.Parcel{Feed: ingest.Feed{Began: time.Now().Add(-time.Duration(at.Index()+1) * media.PartTime)}, Seq: at.Seq(), Sent: at.Index()})
					}
				}
				time.Sleep(media.PartTime)
			}
			p.mu.Lock()
			for _, take := range p.takes[:len(p.takes)-1] {
				if !take.closed {
					t.Errorf("%s: the %s goes on sending", name, take.encoder)
				}
			}
			p.mu.Unlock()
			outs[0].Close()
			outs[1].Close()
			if got := strings.Join(p.story, ", "); got != c.want {
				t.Errorf("%s: got %s, want %s", name, got, c.want)
			}
		})
	}
}
