package fans

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/cut"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// filmedFor is when the pictures of a camera were filmed that a phone has been given.
func (h *fansHall) filmedFor(p *fansPhone, camera string) (times []float64) {
	for _, v := range p.history() {
		for _, part := range v.parts {
			if part.source.camera == camera {
				times = append(times, h.filmedAt(part.source))
			}
		}
	}
	return times
}

// awaitFootage waits until each of some phones has been given pictures that a camera filmed after some time.
func (h *fansHall) awaitFootage(camera string, after float64, phones ...*fansPhone) {
	h.t.Helper()
	rig.Eventually(h.t, func() error {
		for i, p := range phones {
			if h.wait(0.05); slices.Max(append(h.filmedFor(p, camera), -1)) < after {
				return fmt.Errorf("phone %d has nothing of %s from after %.1f s", i, camera, after)
			}
		}
		return nil
	})
}

func (h *fansHall) blackOut(cameras ...string) (all ingest.Blackouts) {
	h.t.Helper()
	rig.Must(h.t, h.operate(func(c *ingest.Client) (err error) {
		all, err = c.BlackOut(h.ctx, ingest.BlackoutOrder{Cameras: cameras})
		return err
	}))
	return all
}

// awaitBlackouts waits until so many stand, and are confirmed.
func (h *fansHall) awaitBlackouts(count int) (all ingest.Blackouts) {
	h.t.Helper()
	rig.Eventually(h.t, func() error {
		return h.operate(func(c *ingest.Client) (err error) {
			all, err = c.Blackouts(h.ctx)
			if len(all.Standing) != count || slices.ContainsFunc(all.Standing, func(b ingest.Blackout) bool { return b.Unconfirmed != "" }) {
				return errors.Join(err, fmt.Errorf("the blackouts are %+v", all))
			}
			return err
		})
	})
	return all
}

// snoop asks a link for the newest seqs of every take that the origins hold of a camera, as a stock player that guesses names would. It
// returns when the pictures that it got were filmed.
func (h *fansHall) snoop(link, camera string) (times []float64) {
	var cameras []ingest.Camera
	rig.Must(h.t, h.operate(func(c *ingest.Client) (err error) { cameras, err = c.Cameras(h.ctx); return err }))
	_, ticket, from := h.newFan()
	web := h.web(from)
	for _, current := range cameras {
		for _, take := range append(current.OtherTakes, current) {
			for _, seq := range take.Seqs[max(0, len(take.Seqs)-2):] {
				_, video, _ := fansGet(h.ctx, web, fmt.Sprintf("%s/hls/%s/%s/0/%d.m4s", h.url(link), ticket, take.FullName, seq))
				if source, _, _ := fansSourceOf([]byte(video)); strings.Contains(video, fansTag) && source.camera == camera {
					times = append(times, h.filmedAt(source))
				}
			}
		}
	}
	return times
}

func (h *fansHall) wantNoneBetween(what string, times []float64, from, to float64) {
	h.t.Helper()
	if i := slices.IndexFunc(times, func(at float64) bool { return from < at && at < to }); i >= 0 {
		h.t.Errorf("%s got pictures from %.1f s, in a blackout from %.1f to %.1f s", what, times[i], from, to)
	}
}

// awaitFilming waits until the origins have two whole seqs of a camera's current take.
func (h *fansHall) awaitFilming(camera string, blackedOut bool) {
	h.t.Helper()
	rig.Eventually(h.t, func() error {
		return h.operate(func(c *ingest.Client) error {
			cameras, err := c.Cameras(h.ctx)
			if !slices.ContainsFunc(cameras, func(s ingest.Camera) bool {
				return s.Name == camera && s.OnAir && len(s.Seqs) >= 2 && (s.BlackedOutFrom != nil && *s.BlackedOutFrom == 0) == blackedOut
			}) {
				return errors.Join(err, fmt.Errorf("%s is not filming", camera))
			}
			return nil
		})
	})
}

// docs/rights.md: a blackout holds through a power cut of the origins and an edge, and a restart of the encoder.
//
//suite:test cores=1
func TestABlackoutHoldsUntilItIsLifted(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	camera, start := h.film("main"), media.InstantOf(h.zero)
	h.film("net")
	watcher, other := h.phone("L0", "L1"), h.phone("L1", "L0")
	watcher.tap("main")
	other.tap("net")
	h.awaitFootage("main", 3, watcher)
	h.blackOut("main")
	h.awaitBlackouts(1)
	confirmed := h.now()
	h.awaitFilming("main", true)
	h.awaitFootage("net", h.now(), other)
	snooped := h.snoop("L0", "main")
	feeds, err := h.feeds(h.web(nil), "L0")
	if rig.Must(t, err); len(feeds) != 2 || !feeds[0].Blackout || feeds[0].Name != "main" || feeds[1].Blackout {
		t.Errorf("the list is %+v", feeds)
	}

	for name, override := range map[string]bool{"usual": false, "overriding": true} {
		var replay ingest.Replay
		rig.Must(t, h.operate(func(c *ingest.Client) (err error) {
			replay, err = c.Cut(h.ctx, ingest.Cut{Name: name, Feed: "main", From: start + 1000, OverrideBlackout: override})
			return err
		}))
		if slices.ContainsFunc(replay.Lacks, func(l ingest.Lack) bool { return l.Why == cut.BlackedOut }) == override {
			t.Errorf("the %s cut lacks %v", name, replay.Lacks)
		}
		p := h.phone("L0", "L1")
		p.tap(name)
		if override {
			h.awaitFootage("main", confirmed, p)
		} else {
			h.awaitFootage("main", 1, p)
			defer func() { h.wantNoneBetween("a replay's viewer", h.filmedFor(p, "main"), confirmed, h.now()) }()
		}
	}

	camera.stop()
	h.kill("o0", "o1", "L0", "c0")
	h.Wipe("o1")
	h.Wipe("L0")
	h.start("o1", "L0")
	h.film("main")
	h.awaitFilming("main", true)
	late := h.phone("L0", "L1")
	late.tap("main")
	snooped = append(snooped, h.snoop("L0", "main")...)
	h.start("o0", "c0")

	order, err := h.awaitBlackouts(1).LiftOf("main")
	rig.Must(t, err)
	lifted := h.now()
	rig.Must(t, h.operate(func(c *ingest.Client) error { _, err := c.Lift(h.ctx, order); return err }))
	h.awaitFootage("main", lifted, watcher, late)
	rig.Eventually(t, func() error {
		feeds, err = h.feeds(h.web(nil), "L0")
		if slices.ContainsFunc(feeds, func(f discovery.Feed) bool { return f.Blackout }) {
			return errors.New("it is still listed as blacked out")
		}
		return err
	})
	rewinder := h.phone("L0", "L1")
	rewinder.seek("main", viewer.Cue{Take: feeds[0].Take}, 0)
	h.awaitFootage("main", lifted, rewinder)
	h.wantNoneBetween("a stock player", append(snooped, h.snoop("L1", "main")...), confirmed, lifted)
	for _, p := range []*fansPhone{watcher, late, rewinder} {
		h.wantNoneBetween("a phone", h.filmedFor(p, "main"), confirmed, lifted)
	}
}

// One server is cut off with its fans, and only the encoder reaches both sides. The blackout is confirmed all the same, and they obey it.
//
//suite:test cores=1
func TestTheEncoderCarriesABlackoutAcrossAPartition(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2, dark: true})
	others := h.CopyVenue()
	others.Origins = h.venueOf("c0").Origins // so that the controllers' calls can be cut too
	for _, name := range h.names('c') {
		h.SaveVenue(name, others)
	}
	h.Open()
	h.film("main")
	apart := h.phone("L0")
	apart.tap("main")
	h.awaitFootage("main", h.now(), apart)
	one, rest := []string{"L0", "o0"}, slices.Concat([]string{"L1", "o1"}, h.names('c'))
	h.cut(one, rest)
	h.cut(rest, one)
	h.awaitFootage("main", h.now(), apart)

	operator := h.ClientOf(others, node.OperatorFolder)
	_, err := operator.BlackOut(h.ctx, ingest.BlackoutOrder{})
	rig.Must(t, err)
	var all ingest.Blackouts
	rig.Eventually(t, func() error {
		if all, err = operator.Blackouts(h.ctx); err == nil && all.Standing[0].Unconfirmed != "" {
			return errors.New(all.Standing[0].Unconfirmed)
		}
		return err
	})
	confirmed := h.now()
	if !slices.Equal(operator.Unheard(), []string{"o0"}) {
		t.Fatalf("the operator does not hear %v", operator.Unheard())
	}
	h.awaitFilming("main", true)
	snooped := h.snoop("L0", "main")
	order, _ := all.LiftOf()
	lifted := h.now()
	_, err = operator.Lift(h.ctx, order)
	rig.Must(t, err)
	h.awaitFootage("main", lifted, apart)
	h.wantNoneBetween("a fan who is cut off", append(snooped, h.filmedFor(apart, "main")...), confirmed, lifted)
}
