package fans

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	settleS = 10
	// afterOutageS is how long after a camera's pictures can be had again its fans are still excused.
	afterOutageS = 3
)

// judge holds all that was recorded against the promises, by their ids in journal/promise-list.md. The night must have ended calmly.
func (h *fansHall) judge() {
	h.t.Helper()
	// The hall plays on meanwhile. So the tapes are copied before the plans are read, or they could name plans that were made later.
	end, viewings, answers := h.now(), map[*fansPhone][]fansViewing{}, map[*fansStock][]fansAnswer{}
	for _, p := range h.phones {
		viewings[p] = p.history()
	}
	for _, s := range h.stocks {
		answers[s] = s.history()
	}
	plans := h.records("c", "plan")
	h.judgeControl(plans)
	var starts []float64
	var parts, seeks, angles int
	for _, p := range h.phones {
		for _, v := range viewings[p] {
			if v.feed == "" {
				continue
			}
			waits := v.waits()
			starts, parts = append(starts, waits[0].to-waits[0].from), parts+len(v.parts)
			h.judgeOrder(p, v)
			h.judgeWaits(p, v, waits)
			if p.Viewer != nil {
				h.judgeGrants(p, v, plans)
				sought, angled := h.judgeSeek(p, v)
				seeks, angles = seeks+sought, angles+angled
			}
		}
	}
	h.judgeEnd()
	for _, s := range h.stocks {
		h.judgeStock(s, answers[s], end, plans)
	}
	for _, name := range slices.Concat(h.names('c'), h.names('o'), h.servers()) {
		if h.Gone(name) {
			h.breach("P78", "%s ended by itself", name)
		}
	}
	slices.Sort(starts)
	longest, who := fansLongestStall(h.phones, 0, h.now())
	h.note("%d viewings, %d parts, %d seeks and %d changes of angle were checked. Start-up: median %.3f s, longest %.2f s. Longest wait of any kind: %.2f s, %s",
		len(starts), parts, seeks, angles, starts[len(starts)/2], starts[len(starts)-1], longest, who)
	h.verdict()
}

func (h *fansHall) judgeControl(plans []fansRecord) {
	acknowledged, leaders, gap := map[plan.ID]bool{}, map[plan.Epoch]string{}, 0.0
	for i, p := range plans {
		if acknowledged[p.plan()] = true; i > 0 && p.T > 0 {
			if away, _ := h.troubled("controllers", plans[i-1].T-5, p.T); !away {
				gap = max(gap, p.T-plans[i-1].T)
			}
		}
	}
	if h.note("the longest gap between plans, with a majority, was %.2f s", gap); gap > 2 {
		h.breach("P10", "there was no plan for %.2f s", gap)
	}
	for _, t := range h.records("c", "takeover") {
		if leaders[t.Epoch] != "" {
			h.breach("P11", "epoch %d was claimed by %s and %s", t.Epoch, leaders[t.Epoch], t.Node)
		}
		leaders[t.Epoch] = t.Node
		for _, p := range plans {
			if p.Epoch < t.Epoch && (plan.ID{Epoch: t.FromEpoch, Slot: t.FromSlot}).Before(p.plan()) {
				h.breach("P3", "epoch %d did not find plan %v", t.Epoch, p.plan())
			}
		}
	}
	epochs := map[string]plan.Epoch{}
	for _, s := range h.records("[Le]", "slot") {
		if s.Epoch != 0 && (s.Epoch < epochs[s.Edge+s.Link] || !acknowledged[s.plan()] && s.T < plans[len(plans)-1].T) ||
			s.Granted > s.Declared || s.Declared > h.linkKbps || s.Sent > s.Declared.Bytes(plan.Slot) {
			h.breach("P1", "%+v follows epoch %d", s, epochs[s.Edge+s.Link])
		}
		epochs[s.Edge+s.Link] = max(epochs[s.Edge+s.Link], s.Epoch)
	}
}

func newestPlanBefore(plans []fansRecord, t float64) float64 {
	if n := sort.Search(len(plans), func(i int) bool { return plans[i].T > t }); n > 0 {
		return plans[n-1].T
	}
	return math.Inf(-1)
}

func (h *fansHall) judgeGrants(p *fansPhone, v fansViewing, plans []fansRecord) {
	for _, part := range v.parts {
		if part.Index > 0 || part.Ref.Rung == 0 {
			continue
		}
		i := slices.IndexFunc(plans, func(r fansRecord) bool { return r.plan() == part.plan })
		if i < 0 || part.requested > plans[i].T+2.005 || part.Ref.Rung > part.granted {
			h.breach("P4", "%s chose rung %d at %.2f s, under a grant of rung %d from plan %v", p.name, part.Ref.Rung, part.requested, part.granted, part.plan)
		}
	}
}

// outage tells whether a feed's pictures could not be had at some moment between two times, or just before.
func (h *fansHall) outage(feed string, from, to float64) bool {
	camera, _ := h.troubled(media.ParseID(feed).Feed, from-afterOutageS, to)
	origins, _ := h.troubled("origins", from-afterOutageS, to)
	return camera || origins
}

func (h *fansHall) judgeOrder(p *fansPhone, v fansViewing) {
	id := media.ParseID(v.feed)
	for i, part := range v.parts {
		if part.Ref.Feed != id.Feed || id.Take != 0 && part.Ref.Take != id.Take {
			h.breach("P28", "%s tapped %s and was given %v", p.name, v.feed, part.Ref)
		}
		if i == 0 {
			if part.Index != 0 || part.Length > 0 && v.cue.Take == 0 && part.Ref.Seq != 0 {
				h.breach("P19", "%s began at %v part %d", p.name, part.Ref, part.Index)
			}
			continue
		}
		last := v.parts[i-1]
		h.mu.Lock()
		short := h.short[last.source.anyRung()] || part.source.run > last.source.run && last.Index+1 >= h.reels.confirmed[last.source.shot()]
		h.mu.Unlock()
		same := part.Ref.Take == last.Ref.Take
		follows := same && (part.Position() == last.Position()+1 && (part.Index == 0 || part.Ref.Rung == last.Ref.Rung) || short && part.Index == 0 && part.Ref.Seq == last.Ref.Seq+1)
		skips := part.Length == 0 && part.Index == 0 && (!same || part.Ref.Seq > last.Ref.Seq)
		if !follows && !skips {
			h.breach("P2", "%s at %.2f s: %v part %d follows %v part %d", p.name, part.came, part.Ref, part.Index, last.Ref, last.Index)
		}
	}
	if n := len(v.parts); v.end > 0 {
		withdrawn, _ := h.troubled("withdrawal of "+strings.Split(id.Feed, ".")[0], v.end-60, v.end)
		if whole := n > 0 && v.parts[n-1].Ref.Seq == v.parts[n-1].Length-1; !whole && !withdrawn {
			h.breach("P29", "%s: its viewing of %s ended at %.2f s, though nothing was withdrawn", p.name, v.feed, v.end)
		}
	}
}

// judgeWaits adds up the stalls within 2 s of picture, and what a steady viewing leaves out beyond them, as the drill's judge does.
func (h *fansHall) judgeWaits(p *fansPhone, v fansViewing, waits []fansWait) {
	served := func(t float64) bool { // one link has been well for a while, and there is something to send
		withdrawn, _ := h.troubled("withdrawal of "+strings.Split(media.ParseID(v.feed).Feed, ".")[0], t, t)
		stopped, _ := h.troubled(p.name, t-1.5, t)
		return !withdrawn && !stopped && !h.outage(v.feed, t, t) && slices.ContainsFunc(p.links, func(link string) bool {
			had, _ := h.troubled(link, t-2, t)
			return !had
		})
	}
	steady := func(t float64) bool {
		return t >= v.from+settleS && served(t) && !slices.ContainsFunc(append([]string{p.name}, p.links...), func(of string) bool {
			_, changed := h.troubled(of, t-settleS, t)
			return changed
		})
	}
	while := func(w fansWait, holds func(float64) bool) (seconds float64) {
		for t := w.from; t < w.to; t += 0.05 {
			if holds(t) {
				seconds += min(0.05, w.to-t)
			}
		}
		if w.hidden > 0 && steady(w.to) && h.couldShow(v, w) {
			seconds += w.hidden
		}
		return seconds
	}
	if s := while(waits[0], served); s > 2 {
		h.breach("P18", "%s on %v: %s %+v took from %.2f s to %.2f s to start", p.name, p.links, v.feed, v.cue, waits[0].from, waits[0].to)
	}
	for first, i := 1, 1; i < len(waits); i++ {
		for waits[first].before <= waits[i].before-media.Parts {
			first++
		}
		var inSteady, inServed float64
		for _, w := range waits[first : i+1] {
			inSteady, inServed = inSteady+while(w, steady), inServed+while(w, served)
		}
		if inServed > 1 {
			promise := map[bool]string{true: "P5", false: "P9"}[inSteady > 1]
			h.breach(promise, "%s on %v, watching %s (live %v) since %.2f s, stalled for %.2f s from %.2f s to %.2f s",
				p.name, p.links, v.feed, v.cue.Live, v.from, inServed, waits[first].from, waits[i].to)
			first = i + 1
		}
	}
}

// couldShow tells whether the picture that was left out after a wait was filmed, reached an origin, and was still in its window.
// Only slow motion falls out of that.
func (h *fansHall) couldShow(v fansViewing, w fansWait) bool {
	last := v.parts[w.before-1].source
	filmed := h.filmedAt(last)
	h.mu.Lock()
	short := h.short[last.anyRung()]
	h.mu.Unlock()
	overtaken := v.cue.Speed.Stretch(1) > 1 && w.to-filmed > 24
	return !short && !overtaken && !h.outage(v.feed, filmed, w.to)
}

func (h *fansHall) judgeSeek(p *fansPhone, v fansViewing) (seeks, angles int) {
	i := slices.IndexFunc(v.parts, func(part fansPlayed) bool { return part.skip < media.PartTime.Seconds() })
	if i < 0 || v.cue.Take == 0 || v.parts[i].Ref.Take != v.cue.Take {
		return 0, 0
	}
	part := v.parts[i]
	if want := 0.2 * float64(v.cue.Speed.Stretch(1)); !v.cue.Live && math.Abs(part.takes-want) > 0.001 {
		h.breach("P20", "%s at %.2f s: a part takes %.3f s at speed %d", p.name, part.came, part.takes, v.cue.Speed)
	}
	shown := h.filmedAt(part.source) + part.skip
	off := (media.Position(0).Until(part.Position()) - max(v.cue.At, 0)).Seconds() + part.skip
	if part.Length == 0 { // the point must have been filmed, and be well within the window
		point := part.source
		point.at = media.Position(v.cue.At / media.PartTime)
		filmed := h.filmedAt(point)
		if age := part.came - filmed; filmed == 0 || filmed > v.from || age > 24 || v.cue.Live && age > 6 || h.outage(v.feed, filmed, part.came) {
			return 0, 0
		}
	}
	if math.Abs(off) > 0.1 {
		h.breach("P20", "%s at %.2f s: a seek in %s to %+v began %.2f s off", p.name, v.from, v.feed, v.cue, off)
	}
	if v.instant == 0 {
		return 1, 0
	}
	if math.Abs(shown-v.instant) > 0.1 && !h.outage(v.feed, v.instant, v.instant) {
		h.breach("P22", "%s at %.2f s: a change of angle to %s was %.2f s off", p.name, v.from, v.feed, shown-v.instant)
	}
	return 1, 1
}

// lastSegments tells a passing dip from a fan who is stuck, and a low grant from a phone that does not use it.
func lastSegments(v fansViewing) string {
	var told []string
	for _, part := range v.parts[max(0, len(v.parts)-10*media.Parts):] {
		if part.Index == 0 {
			told = append(told, fmt.Sprintf("rung %d of %d at %.1f s", part.Ref.Rung, part.granted, part.came))
		}
	}
	return strings.Join(told, ", ")
}

// judgeEnd wants every fan who has stayed on a camera to be near it again, and within a rung of an even share of the links.
func (h *fansHall) judgeEnd() {
	share := plan.Kbps(h.links-h.linksLost) * h.linkKbps.Payload() / plan.Kbps(len(h.phones)+len(h.stocks))
	fair := plan.Rung(sort.Search(len(h.ladder), func(i int) bool { return h.ladder[i] > share }) - 1)
	rungs := make([]int, len(h.ladder))
	for _, p := range h.phones {
		all := p.history()
		v := all[len(all)-1]
		if !v.cue.Live || v.to-v.from < 25 || len(v.parts) == 0 || v.parts[0].Length > 0 {
			continue
		}
		last := v.parts[len(v.parts)-1]
		if rungs[last.Ref.Rung]++; last.came < h.now()-3 {
			h.breach("P26", "%s has had nothing of %s since %.2f s", p.name, v.feed, last.came)
		} else if behind := last.plays - h.filmedAt(last.source); p.Viewer != nil && behind > 5.6 {
			h.breach("P24", "%s ends %.2f s behind the camera", p.name, behind)
		} else if last.Ref.Rung < fair-1 {
			h.breach("P16", "%s ends at rung %d, and an even share is rung %d. Its last segments: %s", p.name, last.Ref.Rung, fair, lastSegments(v))
		}
	}
	h.note("those who stayed on a camera end at rungs %v, and an even share is rung %d", rungs, fair)
}

func (h *fansHall) judgeStock(s *fansStock, answers []fansAnswer, end float64, plans []fansRecord) {
	counts, lastVideo := map[string]int{}, -1.0
	silence := func(to float64) {
		had, _ := h.troubled(s.link, lastVideo, to)
		if lastVideo >= 0 && to-lastVideo > 5 && !had && !h.outage(s.feed, lastVideo, to) && (s.variant == "granted" || s.variant == "0") {
			h.breach("P50", "%s on %s had no video from %.2f s to %.2f s", s.name, s.link, lastVideo, to)
		}
	}
	for _, a := range answers {
		if a.status != http.StatusOK || a.playlist {
			counts[fmt.Sprintf("playlist=%v:%d", a.playlist, a.status)]++
		}
		had, _ := h.troubled(s.link, a.asked-3, a.came+0.5)
		switch {
		case a.status == http.StatusNotFound && h.outage(s.feed, a.asked, a.came): // no origin has the feed
		case a.playlist && a.status != http.StatusOK && !had && lastVideo >= 0 && a.came-a.asked < 5:
			h.breach("P51", "%s at %.2f s: its playlist was refused with %d", s.name, a.came, a.status)
		case a.playlist || a.status != http.StatusOK:
		case a.opens && a.rung > 0 && a.asked > newestPlanBefore(plans, a.came)+2.05:
			h.breach("P50", "%s at %.2f s began a segment at rung %d with no plan", s.name, a.asked, a.rung)
		default:
			silence(a.came)
			lastVideo = a.came
			counts[fmt.Sprint("rung ", a.rung)]++
		}
	}
	if silence(end); lastVideo < end-(5*time.Second).Seconds() {
		h.breach("P51", "%s has had no video since %.2f s", s.name, lastVideo)
	}
	h.note("%s on %s: %v", s.name, s.link, counts)
}

func TestPictureThatNoStallHasEarnedIsAWait(t *testing.T) {
	for _, stallS := range []float64{0, 0.5, 2} {
		v, plays := fansViewing{}, 0.0
		for at := range media.PositionOf(3, 0) {
			if at == 5 {
				plays += stallS
			}
			if at < 14 || at >= 20 { // 1.2 s are left out
				p := fansPlayed{plays: plays, takes: 0.2}
				p.Ref.Seq, p.Index = at.Seq(), at.Index()
				v.parts, plays = append(v.parts, p), plays+p.takes
			}
		}
		v.to = plays
		var hidden float64
		for _, w := range v.waits() {
			hidden += w.hidden
		}
		if want := max(0, 1.2-stallS); math.Abs(hidden-want) > 1e-6 {
			t.Errorf("after a stall of %v s, %.2f s count as wait", stallS, hidden)
		}
	}
}
