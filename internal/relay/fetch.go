package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// fetchTime bounds a whole Fetch.
const fetchTime = 5 * time.Second

type attempt struct {
	peer  *Peer
	whole *media.Whole
	err   error
}

// Fetch gets a segment, checked against its signed manifest, and says who sent it. It asks
// the first healthy peer, and the next one too whenever the last has failed, is silent or is slow.
func Fetch(ctx context.Context, want media.Want, peers []*Peer) (*media.Whole, *Peer, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	peers = slices.Clone(peers)
	ended := make(chan attempt, len(peers))
	look := time.NewTicker(leastPatience / 4)
	defer look.Stop()

	var last *Peer // the peer that is counted on; nil if the next must be asked
	var slowAt time.Time
	for open, err := 0, errLost; ; {
		if last == nil && len(peers) > 0 {
			i := max(0, slices.IndexFunc(peers, (*Peer).Healthy))
			last, slowAt = peers[i], time.Now().Add(peers[i].slowAfter(want.Bytes))
			peers = slices.Delete(peers, i, i+1)
			open++
			go last.try(ctx, want, ended)
		}
		if open == 0 {
			return nil, nil, err
		}
		select {
		case a := <-ended:
			if a.err == nil {
				return a.whole, a.peer, nil
			}
			if open--; a.peer == last {
				last = nil
			}
			if !errors.Is(a.err, errLost) {
				err = a.err
			}
		case now := <-look.C:
			if last != nil && now.After(slowAt) {
				last.shun()
				last = nil
			} else if last != nil && last.silent() {
				last = nil
			}
		}
	}
}

func (p *Peer) try(ctx context.Context, want media.Want, ended chan<- attempt) {
	a := attempt{peer: p, err: errLost}
	if s := p.session.Load(); s != nil {
		a.whole, a.err = s.get(ctx, want)
	}
	if errors.Is(a.err, errAltered) {
		p.shun()
	}
	ended <- a
}
