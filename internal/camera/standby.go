package camera

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Of a camera's takes, fans get the one that began last. So a feed's two encoders need no word from each other, and no rule at the origins:
//
//   - Both encode all the time. The one that fans do not get sends nothing, and keeps its last seconds.
//   - It begins a take with those when the other has fallen silent. They reach back before that silence, so a cut loses nothing.
//   - The main encoder does the same once it has been steady for a while, which is its priority.
//
// Two that begin at once cost only a second take: the earlier finds that fans do not get it, and stops.
const (
	// takeOverAfter is the silence of two parts that have not come, and one that is late.
	takeOverAfter = 3 * media.PartTime
	// steadyTime is for how long an encoder must have had video to stand by. So a gap at the camera, which both have, moves nothing.
	steadyTime = time.Second
	// reclaimAfter keeps a main encoder that fails again and again from costing fans two changes each time.
	reclaimAfter = 30 * time.Second
	// settleTime is for a new take to reach the origins, and for a main encoder to reach ones that have been away.
	settleTime = 3 * time.Second
	// resumeTime is for a take to follow one that a blackout or a lift has ended. It begins at a key frame, and fans get it once a segment is whole.
	resumeTime = 2*plan.SegmentTime + 2*transitTime
	// keptSeqs reach back beyond the usual delay of fans.
	keptSeqs = 3
	askEvery = media.PartTime / 2
)

// turns is the outbox of an encoder whose feed has a standby.
type turns struct {
	standby bool // this encoder is that
	log     *slog.Logger
	ask     func(ctx context.Context, standsBy bool) (ingest.Air, error)
	begin   func(context.Context) outbox // a new take

	cancel  context.CancelFunc
	watched chan struct{}

	mu             sync.Mutex
	kept           []ingest.Parcel // the newest of each of the last seqs
	steady, posted time.Time       // since when parts have come with no gap, and when the last did
	out            outbox          // nil while it sends nothing
	end            context.CancelFunc
}

func (t *turns) start(ctx context.Context) outbox {
	ctx, t.cancel = context.WithCancel(ctx)
	t.watched = make(chan struct{})
	go t.watch(ctx)
	return t
}

func (t *turns) Post(p ingest.Parcel) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.out != nil {
		t.out.Post(p)
	}
	if n := len(t.kept); n > 0 && t.kept[n-1].Seq == p.Seq {
		t.kept = t.kept[:n-1]
	}
	if time.Since(t.posted) > takeOverAfter {
		t.steady, t.kept = time.Now(), nil
	}
	p.Sent = 0
	t.kept, t.posted = append(t.kept[max(0, len(t.kept)+1-keptSeqs):], p), time.Now()
}

func (t *turns) Close() {
	t.cancel()
	<-t.watched
}

// state tells for how long it has been steady, which is 0 if it has no video now.
func (t *turns) state() (steady time.Duration, sending bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.posted) < takeOverAfter {
		steady = t.posted.Sub(t.steady)
	}
	return steady, t.out != nil
}

func (t *turns) watch(ctx context.Context) {
	defer close(t.watched)
	defer t.stop(ingest.StopTime)
	var changed, failed time.Time // when it last began or stopped, and when no origin last answered
	for known := time.Now(); sleep.For(ctx, askEvery); {
		steady, sending := t.state()
		if steady == 0 && !sending { // it has nothing to offer
			known = time.Now()
			continue
		}
		air, err := t.ask(ctx, steady >= steadyTime && !sending)
		if air.Known || err != nil && t.standby { // with no origin to ask, it is the main encoder that keeps the footage
			known = time.Now()
		}
		if err != nil {
			failed = time.Now()
		}
		var why string
		switch steady, _ = t.state(); {
		case time.Since(air.Marked) < min(resumeTime, air.Silence+takeOverAfter): // that is why the take has ended, and no failure
		case air.Known && air.Mine, sending && (!air.Known || time.Since(changed) < settleTime):
		case air.Known && air.Silence <= takeOverAfter && sending:
			t.log.Info("another encoder has the feed, so this one stands by")
			t.stop(settleTime)
			changed = time.Now()
		case !air.Known && steady > 0 && !t.standby && changed.IsZero() && err == nil, !air.Known && steady > 0 && time.Since(known) > settleTime:
			why = "the origins have no video of it"
		case air.Known && air.Silence > takeOverAfter && steady >= steadyTime && time.Since(failed) > settleTime:
			why = "the other encoder has fallen silent"
		case air.Known && !t.standby && min(steady, time.Since(changed)) >= reclaimAfter:
			why = "it is the main one, and is steady again"
		}
		if why != "" {
			t.log.Info("this encoder takes the feed", "why", why, "standby", t.standby)
			t.takeOver(ctx, air.Marked)
			changed = time.Now()
		}
	}
}

// takeOver begins a take with what has been kept, but for what may have been filmed before some time.
func (t *turns) takeOver(ctx context.Context, since time.Time) {
	t.stop(0)
	t.mu.Lock()
	defer t.mu.Unlock()
	ctx, t.end = context.WithCancel(context.WithoutCancel(ctx))
	t.out = t.begin(ctx)
	for _, p := range t.kept {
		if !p.Feed.Began.Before(since) {
			t.out.Post(p)
		}
	}
}

// stop gives what has been posted some time to reach the origins.
func (t *turns) stop(grace time.Duration) {
	t.mu.Lock()
	out, end := t.out, t.end
	t.out = nil
	if t.mu.Unlock(); out != nil {
		defer end()
		defer time.AfterFunc(grace, end).Stop()
		out.Close()
	}
}
