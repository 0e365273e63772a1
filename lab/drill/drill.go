// Package drill plays a scenario against the real system. It builds an emulated venue, starts every node as a process of
// its own, brings in a crowd of real viewers, applies the scenario's faults, and leaves records for a judge.
package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/studio"
)

// Run plays the whole scenario, and leaves nothing but its folder.
func Run(ctx context.Context, setup Setup) error {
	h, err := Open(ctx, setup)
	if err != nil {
		return err
	}
	defer h.Close()
	// Each collection stops the threads that hold packets, for up to 8 ms on a busy machine.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	return h.Play(ctx)
}

// Play brings in the crowd and plays the evening. It returns at the end, or when ctx ends.
func (h *Hall) Play(ctx context.Context) error {
	if h.Profile {
		if err := os.MkdirAll(h.path(ProfilesFolder), 0o755); err != nil {
			return err
		}
	}
	s := h.Scenario
	fmt.Fprintf(h.Progress, "%s: %d nodes are up; %d phones are connecting\n", s.Name, len(h.nodes), len(h.site.viewers))
	if err := h.startLocator(ctx); err != nil {
		return err
	}
	crowd, err := h.startCrowd(ctx)
	if err != nil {
		return err
	}
	clock, err := h.begin(ctx, crowd)
	if err != nil {
		return err
	}

	evening, end := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { h.strikeAll(evening, clock) })
	running.Go(func() { h.witnessPowerCuts(evening, clock) })
	running.Go(func() { h.moveAll(evening, clock) })
	running.Go(func() { h.roamAll(evening, clock) })
	running.Go(func() { h.fail(h.squeeze(evening, clock)) })
	running.Go(func() { h.profile(evening, clock) })
	running.Go(func() { h.restartAll(evening, clock) })
	if h.Supply != nil {
		running.Go(func() { h.fail(h.Supply.strike(evening, h, clock)) })
	}
	err = h.watch(ctx, clock, crowd)
	end()
	running.Wait()
	if err != nil {
		return err
	}
	for _, p := range crowd {
		select {
		case <-p.done:
		case <-ctx.Done():
		}
	}
	// The links have yet to write down the slot in which the last phone left, and Close would not let them.
	if !sleep.For(ctx, plan.Slot*3/2) {
		return errors.New("interrupted")
	}
	h.countWires()
	h.noteDelays()
	return errors.Join(h.finishPost(ctx), h.addUpShards(), h.keepAudience(ctx))
}

// begin waits for the players, and tells them time 0.
func (h *Hall) begin(ctx context.Context, crowd []*player) (cue.Clock, error) {
	if h.late {
		return cue.Clock{Zero: h.zero}, nil
	}
	ctx, cancel := h.settingUp(ctx)
	defer cancel()
	players := slices.DeleteFunc(append(slices.Clone(crowd), h.studio, h.locator), func(p *player) bool { return p == nil })
	if err := awaitPlayers(ctx, players); err != nil {
		return cue.Clock{}, err
	}
	if missing := newsOf(crowd).Unconnected; missing > 0 {
		h.note(fmt.Sprintf("%d paths had not connected by time 0", missing))
	}
	if err := h.keepOldDisks(); err != nil {
		return cue.Clock{}, err
	}
	// Copying a disk stops its node, and may have cost an election.
	if err := h.awaitNodes(ctx); err != nil {
		return cue.Clock{}, err
	}
	for _, led := h.Leader(); !led && h.runsAController(); _, led = h.Leader() {
		if !sleep.For(ctx, 50*time.Millisecond) {
			return cue.Clock{}, fmt.Errorf("no controller makes plans: %w", context.Cause(ctx))
		}
	}
	congestionControl := h.noteCongestionControl()
	clock := cue.Clock{Zero: h.timeZero()}
	if h.Machines == nil || h.Machines.Place == 0 {
		h.records.Write(record.Start{
			T: h.records.Seconds(clock.Zero), Filming: h.filming(),
			Delayed: h.site.delayed || h.Machines != nil && h.Machines.NetworkDelays, CongestionControl: congestionControl, HostilePercent: h.HostilePercent,
		})
	}
	for _, p := range players {
		if err := clock.Tell(p.cues); err != nil {
			return cue.Clock{}, err
		}
	}
	return clock, nil
}

// filming is when each of the studio's cameras began, in Unix seconds.
func (h *Hall) filming() map[string]float64 {
	if h.OwnFeeds {
		return nil
	}
	began := map[string]float64{}
	for feed, at := range studio.Filming(h.Scenario, h.beat) {
		began[feed] = h.records.Seconds(at)
	}
	return began
}

// timeZero is soon, and on the live feeds' beat, so that they have the same phase in every run.
func (h *Hall) timeZero() time.Time {
	if h.Machines != nil {
		return h.zero
	}
	const notice = 300 * time.Millisecond
	zero := time.Now().Add(notice)
	if h.studio == nil {
		return zero
	}
	if filmed := h.studio.readyAt.Add(studio.Lead); filmed.After(zero) {
		zero = filmed
	}
	return h.beat.Add(zero.Sub(h.beat).Truncate(plan.SegmentTime) + plan.SegmentTime)
}
