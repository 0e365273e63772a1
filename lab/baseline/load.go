package baseline

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/viewer"
)

const (
	checkEvery = 100 * time.Millisecond
	// patience is how long a link may be silent. hls.js's own is 10 s.
	patience, tunedPatience = 4 * time.Second, 2 * time.Second
	// shunFor is how long a link that failed is passed over.
	shunFor = 10 * time.Second
)

// load plays a segment, at a rung or a lower one, which it returns. It gives up only when ctx ends.
func (p *player) load(ctx context.Context, v *viewing, of listed, rung plan.Rung) plan.Rung {
	onPart := func(part *viewer.Part) { // the lock keeps a part of this viewing from coming among those of the next
		p.mu.Lock()
		defer p.mu.Unlock()
		if ctx.Err() == nil {
			p.config.OnPart(part)
		}
	}
	for ctx.Err() == nil {
		d := newDownload(v, of, rung, onPart)
		lower := rung
		p.fetch(ctx, d, func() bool {
			return d.stopIf(func(got int) (giveUp bool) {
				lower, giveUp = giveUpFor(of.ladder, rung, got, len(d.bytes), time.Since(d.requested), v.buffer())
				return giveUp
			})
		})
		if d.got > 0 && ctx.Err() == nil {
			p.mu.Lock()
			p.estimate.sample(d.got, time.Since(d.requested)-p.estimate.usualDelay(d.answered.Sub(d.requested)))
			p.mu.Unlock()
		}
		if d.got == len(d.bytes) && !d.stopped {
			d.playRest()
			recycle(d.bytes)
			break
		}
		p.mu.Lock()
		if ctx.Err() == nil && climbShare*p.estimate.kbps() > float64(of.ladder[lower]) {
			p.estimate = estimator{first: of.ladder[lower]}
		}
		p.mu.Unlock()
		rung, v.wasted = lower, v.wasted+d.got
		recycle(d.bytes)
	}
	return rung
}

// fetch returns when the download is whole, or has been given up and has stopped.
func (p *player) fetch(ctx context.Context, d *download, giveUp func() bool) {
	ctx, stop := context.WithCancel(ctx)
	var parts sync.WaitGroup
	defer parts.Wait()
	defer stop()
	paths, ends := p.split(len(d.bytes))
	for i, path := range paths {
		parts.Go(func() {
			p.fetchRange(ctx, d, path, ends[i], ends[i+1])
			if d.whole() {
				stop()
			}
		})
	}
	for sleep.For(ctx, checkEvery) {
		if giveUp() {
			return
		}
	}
}

// fetchRange goes on over another edge or link from where a failed one stopped.
func (p *player) fetchRange(ctx context.Context, d *download, over *path, from, to int) {
	silence := patience
	if p.kind == Tuned {
		silence = tunedPatience
	}
	for refusals := 0; from < to; {
		began := time.Now()
		got := over.get(ctx, d, from, to, silence)
		from += got
		failed := from < to && ctx.Err() == nil
		if failed {
			over.turn.Add(1)
			// An edge that closes or refuses a connection says nothing against the link.
			if refusals++; refusals < len(over.edges) && time.Since(began) < silence {
				continue
			}
		}

		p.mu.Lock()
		if got > 0 {
			over.estimate.sample(got, time.Since(began))
		}
		if failed {
			over.failed = time.Now()
		}
		over = append(p.usable(), over)[0]
		rest := checkEvery - time.Since(over.failed) // with every link refusing, it must not spin
		p.mu.Unlock()
		if !failed || !sleep.For(ctx, rest) {
			return
		}
	}
}

// usable lists the paths that have not lately failed, the strongest first, or else the one that failed longest ago. It
// needs the lock.
func (p *player) usable() []*path {
	usable := slices.DeleteFunc(slices.Clone(p.paths), func(path *path) bool { return time.Since(path.failed) < shunFor })
	if len(usable) == 0 && len(p.paths) > 0 {
		return []*path{slices.MinFunc(p.paths, func(a, b *path) int { return a.failed.Compare(b.failed) })}
	}
	slices.SortStableFunc(usable, func(a, b *path) int { return cmp.Compare(b.SignalKbps, a.SignalKbps) })
	return usable
}

// split shares a segment among paths by their speeds. Path i gets the bytes from ends[i] to ends[i+1].
func (p *player) split(size int) (paths []*path, ends []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if paths = p.usable(); p.kind != AllPaths {
		paths = paths[:min(1, len(paths))]
	}
	var sum, before int
	for _, path := range paths {
		sum += path.speed()
	}
	ends = []int{0}
	for _, path := range paths {
		before += path.speed()
		ends = append(ends, size*before/sum)
	}
	return paths, ends
}

// spares[i] holds buffers of 1<<i bytes. Without them a full house would make 2 GB of garbage a second.
var spares [32]sync.Pool

func allocate(size int) []byte {
	class := bits.Len(uint(size))
	if spare, ok := spares[class].Get().(*[]byte); ok {
		return (*spare)[:size]
	}
	return make([]byte, size, 1<<class)
}

func recycle(bytes []byte) { spares[bits.Len(uint(len(bytes)))].Put(&bytes) }
