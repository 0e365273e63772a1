package attack_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// What fans see during the history of replays, and what must be so after it.

// programme asks a link for all that it lists, from a new address each time, as a crowd does.
func (h *originsHall) programme(ctx context.Context, link int) (discovery.Programme, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(rand.N(256)), byte(1+rand.N(254)))}}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: h.PhoneTLS(), DialContext: dialer.DialContext, DisableKeepAlives: true}, Timeout: 5 * time.Second}
	return discovery.Client{HTTP: client, URLs: []string{"https://" + h.Venue.Links[link].Public}}.Programme(ctx)
}

func originsFullName(f discovery.Feed) string {
	return media.ID{Feed: media.ParseID(f.Name).Feed, Take: f.Take}.String()
}

// keepLooking holds a link's list against the withdrawals. One that has just restarted may be wrong for a moment.
func (h *originsHall) keepLooking(ctx context.Context, link int) {
	for seen := map[string]int{}; sleep.For(ctx, 500*time.Millisecond); {
		asked := time.Now()
		programme, _ := h.programme(ctx, link) // it may be restarting
		for _, f := range programme.Feeds {
			names := []string{originsFullName(f)}
			for _, angle := range f.Angles {
				names = append(names, angle.Name)
			}
			h.locked(func() {
				for _, name := range names {
					if at, gone := h.withdrawn[name]; gone && asked.Sub(at) > 3*time.Second {
						if seen[name]++; seen[name] == 3 {
							h.t.Errorf("withdrawn, and back: at %v L%d lists %s", asked.Sub(h.began), link, name)
						}
					}
				}
			})
		}
	}
}

// originsShown is a listed replay or angle, and what it must be made of.
type originsShown struct {
	name  string // the full one
	film  originsFilm
	first int // the film's seq that it starts at
	end   media.Position
}

func (s originsShown) part(at media.Position, rung int) []byte {
	return s.film.part(media.PositionOf(s.first, 0)+at, rung, s.first)
}

// shown finds the footage that a camera filmed from a replay's date on.
func (h *originsHall) shown(name, camera string, dates media.Dates, endMs int) (s originsShown, err error) {
	err = fmt.Errorf("%s is dated %v, when %s had no key frame", name, dates, camera)
	h.locked(func() {
		for _, film := range h.films {
			if since := dates.FilmedAt(0) - film.zero; film.camera == camera && since%2000 == 0 {
				s, err = originsShown{name, film, int(since / 2000), media.Position(endMs / 200)}, nil
			}
		}
	})
	return s, err
}

// mayHaveExpired tells whether enough replays can be newer than this one.
func (h *originsHall) mayHaveExpired(play *originsPlay) bool {
	newer := slices.DeleteFunc(slices.Clone(h.plays), func(p *originsPlay) bool { return p == play || p.name != "" && p.ended.Before(play.began) })
	return len(newer) >= h.Venue.MaxReplays
}

// wasAsked tells whether anyone tried to withdraw a replay, by either name.
func (h *originsHall) wasAsked(name string) bool {
	id := media.ParseID(name)
	for asked := range h.asked {
		if other := media.ParseID(asked); other.Feed == id.Feed && (other.Take == id.Take || other.Take == 0 || id.Take == 0) {
			return true
		}
	}
	return false
}

// owed holds a link's list against the history, and returns all in it that was confirmed.
func (h *originsHall) owed(programme discovery.Programme) (all []originsShown, _ error) {
	var breaches []error
	breach := func(format string, args ...any) { breaches = append(breaches, fmt.Errorf(format, args...)) }
	for _, f := range programme.Feeds {
		if _, gone := h.withdrawn[originsFullName(f)]; gone {
			breach("withdrawn, and back: %s", originsFullName(f))
		}
	}
	for _, play := range h.plays {
		i := slices.IndexFunc(programme.Feeds, func(f discovery.Feed) bool { return f.Name == play.name || originsFullName(f) == play.name })
		_, gone := h.withdrawn[play.name]
		switch {
		case play.name == "":
			continue
		case i >= 0 && gone:
			breach("withdrawn, and back: %s", play.name)
		case i < 0 && !h.wasAsked(play.name) && !h.mayHaveExpired(play):
			breach("lost: %s", play.name)
		}
		if i < 0 {
			continue
		}
		f := programme.Feeds[i]
		if play.upload != nil {
			all = append(all, originsShown{play.name, *play.upload, 0, media.PositionOf(play.length, 0)})
			continue
		}
		from, to := f.Dates.FilmedAt(0), f.Dates.FilmedAt(time.Duration(f.EndMs)*time.Millisecond)
		if f.Camera != play.cameras[0] || from.String() != play.from || to.String() != play.to {
			breach("two contents: %s was confirmed as %s from %s to %s, and is %s from %v to %v", play.name, play.cameras[0], play.from, play.to, f.Camera, from, to)
		}
		lead, err := h.shown(originsFullName(f), f.Camera, f.Dates, f.EndMs)
		all, breaches = append(all, lead), append(breaches, err)
		for _, camera := range play.cameras[1:] {
			if name := media.ParseID(f.Name).Feed + "." + camera; !h.wasAsked(name) && !slices.ContainsFunc(f.Angles, func(a discovery.Angle) bool { return a.Title == camera }) {
				breach("lost: the angle %s of %s", camera, play.name)
			}
		}
		for _, a := range f.Angles {
			if _, gone := h.withdrawn[a.Name]; gone {
				breach("withdrawn, and back: %s", a.Name)
			}
			if slices.Contains(play.cameras[1:], a.Title) {
				angle, err := h.shown(a.Name, a.Title, a.Dates, a.EndMs)
				all, breaches = append(all, angle), append(breaches, err)
			}
		}
	}
	return all, errors.Join(breaches...)
}

// stock is the replays that an origin holds, once it is ready.
func (h *originsHall) stock(o venue.Origin) (all []ingest.Status) {
	h.AwaitReady(o.Name)
	client := h.Client(node.OperatorFolder, o.Name)
	defer client.Close()
	all, err := client.Feeds(h.t.Context())
	rig.Must(h.t, err)
	all = slices.DeleteFunc(all, func(s ingest.Status) bool { return s.Length == 0 })
	slices.SortFunc(all, func(a, b ingest.Status) int { return cmp.Compare(a.FullName, b.FullName) })
	return all
}

func (h *originsHall) judge() {
	t := h.t
	h.tell("", "the storm is over, and both origins are killed, so that only their disks count")
	for _, do := range []func(...string){h.Kill, h.Start} {
		do("o0")
		do("o1")
	}
	var stock []ingest.Status
	for range 2 { // with time between, for calls that were held up, and for replays to expire
		time.Sleep(1500 * time.Millisecond)
		rig.Eventually(t, func() error {
			stock = h.stock(h.Venue.Origins[0])
			if others := h.stock(h.Venue.Origins[1]); fmt.Sprint(stock) != fmt.Sprint(others) {
				return fmt.Errorf("the origins never agree: one has\n%v\nand the other\n%v", stock, others)
			}
			return nil
		})
	}
	for _, s := range stock {
		if !h.withdrawn[s.FullName].IsZero() || !h.withdrawn[s.AngleOf].IsZero() {
			t.Errorf("withdrawn, and back: the origins hold %s", s.FullName)
		}
	}
	for _, o := range originsBoth {
		files, _ := filepath.Glob(h.Path("nodes", o, node.DataFolder, "*@*.kestrel"))
		held := 0
		for _, s := range stock {
			held += len(s.Seqs)
		}
		if len(files) != held {
			t.Errorf("%s holds %d segments, and has %d on its disk", o, held, len(files))
		}
	}

	var shown []originsShown
	for link := range h.Venue.Links {
		var err error
		for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
			var programme discovery.Programme
			if programme, err = h.programme(t.Context(), link); err == nil {
				if shown, err = h.owed(programme); err == nil {
					break
				}
			}
		}
		if err != nil {
			t.Fatalf("on L%d:\n%v", link, err)
		}
	}
	for _, s := range stock { // a call that failed may have taken effect
		if s.AngleOf == "" && s.Saved && !slices.ContainsFunc(shown, func(owed originsShown) bool { return owed.name == s.FullName }) {
			h.tell("saved, but never confirmed", "%s is saved, though no call confirmed it", s.FullName)
		}
	}
	var fans sync.WaitGroup
	for seat, s := range shown {
		fans.Go(func() { h.play(seat, s) })
	}
	for i, o := range h.Venue.Origins {
		h.audit(o, originsBoth[1-i], shown)
	}
	fans.Wait()
	if t.Logf("seed %d: %d replays and angles were played; %v", h.seed, len(shown), h.tally); len(shown) == 0 {
		t.Error("too little happened for the checks to mean much")
	}
}

// play has a phone watch a replay to its end.
func (h *originsHall) play(seat int, s originsShown) {
	next, done := media.Position(0), make(chan struct{})
	link := h.Venue.Links[seat%2]
	fan := h.OpenFan(viewer.Config{
		Ticket:      h.Ticket(seat),
		Paths:       []viewer.Path{{Link: link.ID, Address: link.Public}},
		DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 2, byte(seat/250), byte(1+seat%250))}}).DialContext,
		OnPart: func(p *viewer.Part) {
			if p.Bytes == 0 {
				return
			}
			if p.Position() != next || !bytes.Equal(p.AppendTo(nil), s.part(next, int(p.Ref.Rung))) {
				h.t.Errorf("other bytes: a phone played part %d of %v in place of position %d", p.Index, p.Ref, next)
			}
			if next++; next == s.end {
				close(done)
			}
		},
	})
	fan.Watch(s.name)
	select {
	case <-done:
		fan.Close()
	case <-time.After(30 * time.Second):
		fan.Close()
		h.t.Errorf("lost: a phone on %s played %d of the %d parts of %s", link.Name, next, s.end, s.name)
	}
}

// audit reads every rung from an origin, as its peer would.
func (h *originsHall) audit(o venue.Origin, peer string, shown []originsShown) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: h.Keys(peer).ClientTLS(trust.Origin)}, Timeout: 10 * time.Second}
	defer client.CloseIdleConnections()
	for _, s := range shown {
		for seq := range (s.end - 1).Seq() + 1 {
			for rung := range h.Venue.Ladder {
				var want []byte
				for at := media.PositionOf(seq, 0); at < min(s.end, media.PositionOf(seq+1, 0)); at++ {
					want = append(want, s.part(at, rung)...)
				}
				got, err := httpcall.Do(h.t.Context(), client, http.MethodGet, fmt.Sprintf("https://%s/v1/feeds/%s/%d/%d", o.Address, s.name, seq, rung), nil, media.MaxBytes)
				if err != nil || !bytes.Equal(got.Bytes, want) {
					h.t.Errorf("other bytes: %s gives %.60q for %s/%d/%d: %v", o.Name, got.Bytes, s.name, seq, rung, err)
				}
			}
		}
	}
}
