package venue

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Doors is how fans get in.
type Doors struct {
	// Address is one name for all the edges, as host or host:port. Each edge's certificate then has it.
	Address string `yaml:"address,omitempty"`
	// Open has edges give a ticket to any device that asks, so fans need only the one address. It is off because anyone on the
	// venue's network can then watch. Turn it on where the video is for the whole house (journal/doors.md).
	Open bool `yaml:"open,omitempty"`
	// ClosedAt is when kestrel init last closed them, in milliseconds of Unix time, and rises even if its clock goes back. Tickets that
	// edges made under a lower one are not good.
	ClosedAt int64 `yaml:"closed_at,omitempty"`
	// Reinstated is kestrel init's list of the names that have left Venue.Revoked since then. It ends the tickets that those made before.
	Reinstated []Reinstatement `yaml:"reinstated,omitempty"`
	// TicketsPerMinute bounds those that an edge makes for one link. Zero is as many as that has room for at the lowest rung.
	TicketsPerMinute int `yaml:"tickets_per_minute,omitempty"`
	// JWKS is the URL of the keys with which the venue's own ticketing signs, and SignIn is where a fan with no ticket gets one.
	JWKS   string `yaml:"jwks,omitempty"`
	SignIn string `yaml:"sign_in,omitempty"`
}

// Reinstatement is ClosedAt for the tickets of one edge, written NAME@TIME.
type Reinstatement string

// ReinstatedAt has the latest time of each name.
func (d Doors) ReinstatedAt() map[string]int64 {
	times := map[string]int64{}
	for _, r := range d.Reinstated {
		name, text, _ := strings.Cut(string(r), "@")
		at, _ := strconv.ParseInt(text, 10, 64) // only DateClosing writes it
		times[name] = max(times[name], at)
	}
	return times
}

// DateClosing sets Doors.ClosedAt and Doors.Reinstated. last is the venue as the nodes were last given it. With nil, as after a
// restore, nothing tells when the doors were last closed, so that is taken to be now.
func (v *Venue) DateClosing(now time.Time, last *Venue) {
	was := cmp.Or(last, &Venue{}).Doors
	at := max(now.UnixMilli(), was.ClosedAt+1)
	for _, earlier := range was.ReinstatedAt() {
		at = max(at, earlier+1)
	}
	if last == nil || was.Open && !v.Doors.Open {
		v.Doors.ClosedAt, v.Doors.Reinstated = at, nil
		return
	}
	v.Doors.ClosedAt, v.Doors.Reinstated = was.ClosedAt, slices.Clone(was.Reinstated)
	for _, name := range last.Revoked {
		if v.Doors.Open && !slices.Contains(v.Revoked, name) {
			v.Doors.Reinstated = append(v.Doors.Reinstated, Reinstatement(fmt.Sprint(name, "@", at)))
		}
	}
}

// FansURL is the one address for all fans.
func (v *Venue) FansURL() string {
	return "https://" + strings.TrimSuffix(cmp.Or(v.Doors.Public(), v.AllEdges()[0].Public), ":443") + "/"
}

// URL is where phones find the edge.
func (e Edge) URL() string { return "https://" + e.Public }

// Public is Address as host:port, or empty.
func (d Doors) Public() string {
	u, err := url.Parse("https://" + strings.TrimPrefix(d.Address, "https://"))
	switch {
	case err != nil || u.Hostname() == "" || strings.TrimSuffix(u.String(), "/") != "https://"+u.Host:
		return ""
	case u.Port() == "":
		return net.JoinHostPort(u.Hostname(), "443")
	}
	return u.Host
}

func (m *mistakes) checkDoors(d Doors) {
	if d.Address != "" && d.Public() == "" {
		m.add("doors.address", "is %q, want a host such as watch.hall.example, or host:port", d.Address)
	}
	m.checkOptionalAddress("doors.address", d.Public(), taken{})
	m.checkRange("doors.tickets_per_minute", d.TicketsPerMinute, 0, 1_000_000)
	m.checkURL("doors.jwks", d.JWKS)
	m.checkURL("doors.sign_in", d.SignIn)
}

// checkURL takes an empty one, and plain HTTP only within one machine.
func (m *mistakes) checkURL(key, text string) {
	u, err := url.Parse(text)
	if text == "" || err == nil && u.Host != "" && (strings.HasPrefix(text, "https:") ||
		strings.HasPrefix(text, "http:") && isLoopback(u.Hostname())) {
		return
	}
	m.add(key, "is %q, want a URL that begins with https://", text)
}
