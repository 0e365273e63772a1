package relay

import (
	"cmp"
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

// Fetch gets a segment, checked against its signed manifest, and says who sent it. It asks the first peer of the best
// standing, and the next one too whenever the last has failed, is silent or slow, or has become more tired than the next.
func Fetch(ctx context.Context, want media.Want, peers []*Peer) (*media.Whole, *Peer, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	peers = slices.Clone(peers)
	ended := make(chan attempt, len(peers))
	look := time.NewTicker(leastPatience / 4)
	defer look.Stop()

	var last *Peer // the peer that is counted on; nil if the next must be asked
	var asked time.Time
	for open, err := 0, errLost; ; {
		if last == nil && len(peers) > 0 {
			last, asked = best(peers), time.Now()
			peers = slices.DeleteFunc(peers, func(p *Peer) bool { return p == last })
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
		case <-look.C:
			if last != nil && !last.worthWaitingFor(time.Since(asked), want.Bytes, peers) {
				last = nil
			}
		}
	}
}

func best(peers []*Peer) *Peer {
	return slices.MinFunc(peers, func(a, b *Peer) int { return cmp.Compare(a.standing(), b.standing()) })
}

// worthWaitingFor weighs a peer that has been asked against the rest, who have not. It gets no more patience than a sound
// next one would. So all are waited for longer when all are late, but one that alone is late earns nothing by it.
func (p *Peer) worthWaitingFor(waited time.Duration, bytes int, rest []*Peer) bool {
	patience, replaceable := p.patience(), false
	if len(rest) > 0 {
		if next := best(rest); next.standing() == sound {
			patience, replaceable = min(patience, next.patience()), true
		}
	}
	if p.silent(patience) {
		return false
	}
	if waited > 6*patience+slowKbps.Time(bytes) { // however well it pulses
		p.shun()
		return false
	}
	return !replaceable || p.standing() != tired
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
