// Package delta encodes a plan as its changes from an earlier one. It is pure.
//
// A record is the ID of its base, then one change for each viewer whose grant differs, in the viewers' order. A whole
// plan is its changes from the empty plan, whose ID is zero. A change is the gap from the last viewer, a tag, and
// unless the grant is gone, its rung and base in one byte and its shares. Numbers are varints.
//
// If the senders differ from the base's, all of them come first, under a tag of their own. The levels do likewise, after them.
package delta

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The low bits of a tag count the shares.
const (
	shareBits = 0x0f
	waiting   = 0x10
	gone      = 0x20
	tight     = 0x40
	senders   = 0x80
	levels    = 0x81
)

// usualBytes is the length of a change with two or three shares.
const usualBytes = 20

// ErrMalformed is returned for bytes that are not a record.
var ErrMalformed = errors.New("malformed plan record")

// Encode is the record that turns base into next.
func Encode(base, next plan.Plan) []byte {
	w := writer{b: make([]byte, 0, 32+usualBytes*max(len(next.Grants)-len(base.Grants), 0))}
	w.b = binary.AppendUvarint(binary.AppendUvarint(w.b, uint64(base.ID.Epoch)), base.ID.Slot)
	if !slices.Equal(base.Senders, next.Senders) {
		w.senders(next.Senders)
	}
	if !slices.Equal(base.Levels, next.Levels) {
		w.levels(next.Levels)
	}
	plan.Diff(base.Grants, next.Grants, w.grant, func(v plan.ViewerID) { w.tag(v, gone) })
	return w.b
}

// Whole is the record of all of p.
func Whole(p plan.Plan) []byte { return Encode(plan.Plan{}, p) }

// Digest names the content of a plan, given its Whole record.
func Digest(whole []byte) string {
	sum := sha256.Sum256(whole)
	return hex.EncodeToString(sum[:])
}

type writer struct {
	b    []byte
	last plan.ViewerID
}

func (w *writer) tag(viewer plan.ViewerID, tag byte) {
	w.b, w.last = append(binary.AppendUvarint(w.b, uint64(viewer-w.last)), tag), viewer
}

func (w *writer) senders(all plan.Senders) {
	w.tag(0, senders)
	w.b = binary.AppendUvarint(w.b, uint64(len(all)))
	for _, s := range all {
		state := uint64(s.Wait)<<3 | uint64(s.Stage)<<1
		if s.Pending {
			state |= 1
		}
		for _, n := range []uint64{uint64(s.Link), uint64(s.Edge), uint64(s.Backup), state} {
			w.b = binary.AppendUvarint(w.b, n)
		}
	}
}

func (w *writer) levels(all plan.Levels) {
	w.tag(0, levels)
	w.b = binary.AppendUvarint(slices.Grow(w.b, usualBytes*len(all)), uint64(len(all)))
	for _, l := range all {
		kbps := uint64(l.Kbps) << 1
		if l.LowestOnly {
			kbps |= 1
		}
		for _, n := range [...]uint64{uint64(l.Link), uint64(l.Time), uint64(l.Air), uint64(l.Usual), kbps} {
			w.b = binary.AppendUvarint(w.b, n)
		}
	}
}

func (w *writer) grant(g *plan.Grant) {
	tag := byte(len(g.Split))
	if g.Waiting {
		tag |= waiting
	}
	if g.Tight {
		tag |= tight
	}
	w.tag(g.Viewer, tag)
	w.b = append(w.b, byte(g.Rung<<4|g.Base))
	for _, s := range g.Split {
		w.b = binary.AppendUvarint(binary.AppendUvarint(w.b, uint64(s.Link)), uint64(s.Kbps))
	}
}

// Base is the plan that a record changes, and the zero ID for a whole plan.
func Base(record []byte) (plan.ID, error) {
	r := reader{b: record}
	return r.base(), r.err
}

// Apply is the plan that some records lead to but for its ID, given the first one's base, which it leaves as it is.
func Apply(base plan.Plan, records ...[]byte) (plan.Plan, error) {
	next, all := plan.Plan{Senders: base.Senders, Levels: base.Levels}, make([][]plan.Grant, len(records))
	for i, record := range records {
		r := reader{b: record}
		r.base()
		if next.Senders, next.Levels, all[i] = r.senders(next.Senders), r.levels(next.Levels), r.changes(); r.err != nil {
			return plan.Plan{}, r.err
		}
	}
	for _, older := range slices.Backward(all) { // the later ones are short, so a whole plan is copied once and not for each
		next.Grants = overlay(older, next.Grants)
	}
	next.Grants = slices.DeleteFunc(overlay(base.Grants, next.Grants), func(g plan.Grant) bool { return g.Rung == goneRung })
	return next, nil
}

// goneRung marks a change that takes a grant away.
const goneRung = -1

// overlay merges two lists that are sorted by viewer. It may return the newer, but never the older.
func overlay(older, newer []plan.Grant) []plan.Grant {
	if len(older) == 0 && newer != nil {
		return newer
	}
	all := make([]plan.Grant, 0, len(older)+len(newer))
	for _, g := range newer {
		for ; len(older) > 0 && older[0].Viewer <= g.Viewer; older = older[1:] {
			if older[0].Viewer < g.Viewer {
				all = append(all, older[0])
			}
		}
		all = append(all, g)
	}
	return append(all, older...)
}

func (r *reader) senders(base plan.Senders) (all plan.Senders) {
	var differ bool
	if r.b, differ = bytes.CutPrefix(r.b, []byte{0, senders}); !differ {
		return base
	}
	for range r.number(uint64(len(r.b))) {
		link, edge, backup := r.number(math.MaxUint16), r.number(math.MaxUint16), r.number(math.MaxUint16)
		state := r.number(uint64(2*plan.GrantLife) << 3)
		all = append(all, plan.Sender{
			Link: plan.LinkID(link), Edge: plan.EdgeID(edge), Backup: plan.EdgeID(backup),
			Pending: state&1 == 1, Stage: plan.Stage(state >> 1 & 3), Wait: time.Duration(state >> 3),
		})
	}
	return all
}

func (r *reader) levels(base plan.Levels) (all plan.Levels) {
	var differ bool
	if r.b, differ = bytes.CutPrefix(r.b, []byte{0, levels}); !differ {
		return base
	}
	air := func() plan.Air { return plan.Air(r.number(uint64(plan.AllAir))) }
	for range r.number(uint64(len(r.b))) {
		l := plan.Level{Link: plan.LinkID(r.number(math.MaxUint16)), Time: air(), Air: air(), Usual: air()}
		kbps := r.number(math.MaxUint32)
		l.Kbps, l.LowestOnly = plan.Kbps(kbps>>1), kbps&1 == 1
		all = append(all, l)
	}
	return all
}

func (r *reader) changes() []plan.Grant {
	all := make([]plan.Grant, 0, len(r.b)/usualBytes)
	for viewer := plan.ViewerID(0); len(r.b) > 0; {
		gap := plan.ViewerID(r.number(math.MaxUint64 - uint64(viewer)))
		if viewer += gap; gap == 0 && len(all) > 0 {
			r.fail()
		}
		if tag := r.byte(); tag == gone {
			all = append(all, plan.Grant{Viewer: viewer, Rung: goneRung})
		} else {
			all = append(all, r.grant(viewer, tag))
		}
	}
	return all
}

// reader takes fields from b. After a failure b is empty and every field reads as zero.
type reader struct {
	b   []byte
	err error
}

func (r *reader) fail() { r.b, r.err = nil, ErrMalformed }

func (r *reader) number(most uint64) uint64 {
	n, length := binary.Uvarint(r.b)
	if length <= 0 || n > most {
		r.fail()
		return 0
	}
	r.b = r.b[length:]
	return n
}

func (r *reader) byte() (b byte) {
	if len(r.b) == 0 {
		r.fail()
		return 0
	}
	b, r.b = r.b[0], r.b[1:]
	return b
}

func (r *reader) base() plan.ID {
	return plan.ID{Epoch: plan.Epoch(r.number(math.MaxUint64)), Slot: r.number(math.MaxUint64)}
}

func (r *reader) grant(viewer plan.ViewerID, tag byte) plan.Grant {
	rungs := r.byte()
	g := plan.Grant{Viewer: viewer, Rung: plan.Rung(rungs >> 4), Base: plan.Rung(rungs & 0x0f), Tight: tag&tight != 0, Waiting: tag&waiting != 0}
	if shares := tag & shareBits; shares > 0 {
		g.Split = make([]plan.Share, shares)
	}
	for i := range g.Split {
		g.Split[i] = plan.Share{Link: plan.LinkID(r.number(math.MaxUint16)), Kbps: plan.Kbps(r.number(math.MaxInt32))}
	}
	return g
}
