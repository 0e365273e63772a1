// Package locator keeps which address is on which radio. It does no I/O.
//
// The Wi-Fi tells two kinds of fact: that a station has an address, and that a station is on a radio. They come from different
// sources, late, repeated and out of order, and an access point goes on speaking of a station that has left it. So each fact has the time at
// which it began, and the one that began last stands, whichever was heard last. Tables that have heard the same news in any order therefore
// agree, and one can be rebuilt from another's.
//
// A session that lasts through roams is the exception. A source that first hears of it halfway cannot know when the station came to its
// radio. So of two words on one session, the one that was seen last stands.
package locator

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// Most is how many addresses a table holds, and how many stations.
	Most = 1 << 20
	// KeptFor is how long a fact stands without being told again. It outlasts an event, since some sources tell only of changes.
	KeptFor = 12 * time.Hour
	// RenewEvery is how often a fact that stands unchanged is passed on again.
	RenewEvery = time.Hour
)

// ErrFull means that news was of one address or station too many.
var ErrFull = errors.New("the edge knows of a million addresses or stations already")

// News is either fact or both.
type News struct {
	// Address is zero if the news is only of a radio. Station is empty if the source knows the phone only by its address.
	Address netip.Addr
	Station string
	// Place is nil if the news is only of an address.
	Place *Place
	// Since is when the lease or the association began.
	Since time.Time
	Sighting
}

// Sighting names the session that a Place is of, and says when the station was seen there. It is zero if the source has no sessions.
type Sighting struct {
	Session string    `json:"session,omitempty"`
	Seen    time.Time `json:"seen,omitzero"`
}

// Place is where a station is.
type Place struct {
	// Known is false once it has left Radio, or if it is on one that the venue does not list.
	Known bool
	Radio plan.LinkID
	// Name is what the source called the radio, unless the station has left. It stands above Known and Radio, since the venue file may change.
	Name string `json:",omitempty"`
	// Kbps is its solo rate, headers included, or 0. Rating differs each time that one is told.
	Kbps   plan.Kbps
	Rating uint64
}

func (p Place) left() bool { return !p.Known && p.Name == "" }

// beats settles a tie between two different places. The notice that a station has left comes last, and one that is listed says more than a name.
func (p Place) beats(o Place) bool {
	switch {
	case p.left() || o.left():
		return !o.left()
	case p.Known != o.Known:
		return p.Known
	}
	return cmp.Or(cmp.Compare(p.Radio, o.Radio), cmp.Compare(p.Name, o.Name)) > 0
}

// fact is what each entry has.
type fact struct {
	since, heard time.Time
	version      uint64    // the table's, when it last changed by more than a rate, or was renewed
	logged       time.Time // when that was
}

type lease struct {
	fact
	station string
}

type association struct {
	fact
	Place
	Sighting
}

// Table is not safe for concurrent use, except by readers alone.
type Table struct {
	leases           map[netip.Addr]lease
	stations         map[string]association
	log              log
	version, ratings uint64
}

// New returns one that knows nothing.
func New() *Table { return &Table{leases: map[netip.Addr]lease{}, stations: map[string]association{}} }

// Tell takes in some news.
func (t *Table) Tell(now time.Time, n News) error {
	n.Address, n.Since, n.Seen = n.Address.Unmap().WithZone(""), portable(n.Since), portable(n.Seen)
	if name := n.Address.String(); n.Station == "" || n.Station == name { // it says nothing of who has the address
		n.Station, n.Address = name, netip.Addr{}
	}
	_, leased := t.leases[n.Address]
	_, associated := t.stations[n.Station]
	if !leased && n.Address.IsValid() && len(t.leases) >= Most || !associated && n.Place != nil && len(t.stations) >= Most {
		return ErrFull
	}
	if n.Address.IsValid() {
		t.lease(now, n)
	}
	if n.Place != nil {
		t.associate(now, n)
	}
	return nil
}

// portable is a time as other tables can be told it: by the wall clock, in UTC, and not before the year 1.
func portable(t time.Time) time.Time {
	if t.Before(time.Time{}) {
		return time.Time{}
	}
	return t.Round(0).UTC()
}

func (t *Table) lease(now time.Time, n News) {
	if l := t.leases[n.Address]; cmp.Or(n.Since.Compare(l.since), cmp.Compare(n.Station, l.station)) > 0 || l.station == n.Station {
		t.leases[n.Address] = lease{t.renew(l.fact, key{address: n.Address}, now, n.Since, l.station != n.Station), n.Station}
	}
}

func (t *Table) associate(now time.Time, n News) {
	a, told := t.stations[n.Station], *n.Place
	// Two sources may date one association differently, and have other names for its radio.
	same := told.Name != "" && a.Name == told.Name || a.Known && told.Known && a.Radio == told.Radio
	order, sighting := n.Since.Compare(a.since), a.Sighting
	if n.Session != "" && n.Session == a.Session {
		order = cmp.Or(n.Seen.Compare(a.Seen), order)
	}
	switch {
	case !same && (order < 0 || order == 0 && !told.beats(a.Place)):
		return
	case !same || order > 0 || a.Session == "":
		sighting = n.Sighting
	}
	if t.ratings++; same && told.Kbps == 0 {
		told.Kbps, told.Rating = a.Kbps, a.Rating
	} else {
		told.Rating = t.ratings
	}
	if order < 0 {
		told.Known, told.Radio, told.Name = a.Known, a.Radio, a.Name
	}
	changed := !same && !(a.left() && told.left()) || sighting.Session != a.Session || sighting.Seen.After(a.Seen)
	t.stations[n.Station] = association{t.renew(a.fact, key{station: n.Station}, now, n.Since, changed), told, sighting}
}

func (t *Table) renew(f fact, of key, now, since time.Time, changed bool) fact {
	if f.heard = now; since.After(f.since) {
		f.since, changed = since, true // another table may have heard of a roam in between
	}
	if changed || now.Sub(f.logged) >= RenewEvery {
		t.version++
		t.log.forget(f.version)
		t.log.add(t.version, of)
		f.version, f.logged = t.version, now
	}
	return f
}

// Find tells where an address is: where its station is, or where a source that knows only addresses has put it, whichever began last.
// If the two agree, it is the one that has the newer rate.
func (t *Table) Find(address netip.Addr) Place {
	address = address.Unmap().WithZone("")
	byMAC := t.stations[t.leases[address].station]
	byAddress, placed := t.stations[string(address.AppendTo(make([]byte, 0, 64)))]
	later := byAddress.since.After(byMAC.since) || byMAC.heard.IsZero()
	if byMAC.Known && byAddress.Known && byMAC.Radio == byAddress.Radio {
		later = byAddress.Kbps > 0 && (byMAC.Kbps == 0 || byAddress.Rating > byMAC.Rating)
	}
	if placed && later {
		return byAddress.Place
	}
	return byMAC.Place
}

// Revive dates the notice that a station is on a radio now. If it is taken to have left, that is just after the association that has ended.
func (t *Table) Revive(station string, since time.Time) time.Time {
	a := t.stations[station]
	return a.fact.outlast(a, since)
}

// Reclaim is Revive for the notice that an address is in use now, if the station that last had it has left.
func (t *Table) Reclaim(address netip.Addr, since time.Time) time.Time {
	l := t.leases[address.Unmap()]
	return l.fact.outlast(t.stations[l.station], since)
}

func (f fact) outlast(of association, since time.Time) time.Time {
	if of.heard.IsZero() || !of.left() || since.After(f.since) {
		return since
	}
	return f.since.Add(time.Millisecond)
}

// Version counts the table's changes.
func (t *Table) Version() uint64 { return t.version }

// After returns the next news by which a table that has had this one's up to some version catches up, and the version that it then has.
// It looks at no more than PageSize changes: see CatchUp.
func (t *Table) After(version uint64) (news []News, next uint64) {
	page, last := t.log.after(version)
	for _, c := range page {
		if l, ok := t.leases[c.address]; ok {
			news = append(news, News{Address: c.address, Station: l.station, Since: l.since})
		} else if a, ok := t.stations[c.station]; ok {
			news = append(news, News{Station: c.station, Place: &a.Place, Since: a.since, Sighting: a.Sighting})
		}
	}
	if last {
		return news, t.version
	}
	return news, page[len(page)-1].version
}

// CatchUp calls after, which is a table's After under that table's lock, until it has all the news.
func CatchUp(version uint64, after func(uint64) ([]News, uint64)) (all []News, next uint64) {
	for {
		news, next := after(version)
		if all = append(all, news...); next == version {
			return all, next
		}
		version = next
	}
}

// Sweep forgets what has not been told for KeptFor.
func (t *Table) Sweep(now time.Time) {
	expires := func(f fact) bool {
		old := now.Sub(f.heard) > KeptFor
		if old {
			t.log.forget(f.version)
		}
		return old
	}
	maps.DeleteFunc(t.leases, func(_ netip.Addr, l lease) bool { return expires(l.fact) })
	maps.DeleteFunc(t.stations, func(_ string, a association) bool { return expires(a.fact) })
}
