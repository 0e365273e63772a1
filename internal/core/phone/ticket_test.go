package phone_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// robbedHall is a fan with a real ticket, 5 s into a viewing. Link 1 is stolen, and sends no video. admitted tells whether
// the check that link 0 makes of each greeting passes anything that the thief can make of what it was shown.
func robbedHall(t *testing.T, keyed bool) (h *hall, admitted bool) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	safe := t.TempDir()
	authority, err := trust.NewAuthority(safe)
	check(err)
	dir := t.TempDir()
	check(authority.Issue(dir, trust.Identity{Role: trust.Link, Name: "L0"}, "hall.example"))
	honest, err := trust.Load(dir)
	check(err)
	ticket, err := authority.Ticket("0", time.Hour)
	check(err)
	if !keyed {
		text, err := os.ReadFile(filepath.Join(safe, "ticket-key.pem"))
		check(err)
		signer, err := jwt.ParseEdPrivateKeyFromPEM(text)
		check(err)
		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"aud": "kestrel", "sub": "0", "exp": time.Now().Add(time.Hour).Unix()}).SignedString(signer)
		check(err)
		secret, _ := proto.SplitTicket(ticket)
		ticket = proto.JoinTicket(secret, token)
	}

	h = newHall(t, 2, live(rightTake, 0, 0))
	h.phone = phone.New(phone.Config{Ticket: ticket, Checker: countingChecker{opened: &h.opened}})
	h.move(2000, 1700)
	h.tells(1, "no bytes")
	h.tap("main")
	h.run(5 * time.Second)
	if _, err = honest.CheckTicket(h.links[0].shown, time.Now()); (err == nil) != keyed {
		t.Fatalf("the fan's ticket has a key: %v, and the honest link says: %v", keyed, err)
	}

	seen := h.links[1].shown
	if seen == "" {
		t.Fatal("the thief has been shown nothing")
	}
	bare, _ := proto.SplitToken(seen)
	for _, shown := range []string{seen, bare, proto.Shown(seen, 0)} {
		_, err := honest.CheckTicket(shown, time.Now())
		admitted = admitted || err == nil
	}
	return h, admitted
}

func TestAThiefWithTheFansTicketCannotPushItOffAnHonestLink(t *testing.T) {
	t.Parallel()
	pushOff(t, true)
}

func TestAThiefCannotPushOffAFanWhoseTicketHasNoKey(t *testing.T) {
	t.Parallel()
	pushOff(t, false)
}

// The thief sends nothing itself, and takes all of the ticket's places at the honest link whenever the phone has one.
func pushOff(t *testing.T, keyed bool) {
	h, admitted := robbedHall(t, keyed)
	for honest := h.links[0]; h.now < h.tapped+25*time.Second; h.run(20 * ms) {
		for i := 0; admitted && i < plan.MaxPaths && honest.conn != nil && honest.conn.path != nil; i++ {
			honest.core.Open(h.now, 0, &proto.Hello{}, &conn{})
		}
	}
	if h.longestStall() > time.Second {
		t.Error(h.story())
	}
}

// The thief needs only one connection. It asks there for old segments, with the fan's entitlement.
func TestAThiefWithTheFansTicketCannotSpendItsShareOfAnHonestLink(t *testing.T) {
	t.Parallel()
	h, admitted := robbedHall(t, true)
	honest, thief := h.links[0].core, &conn{}
	var posing *link.Path
	if admitted {
		posing = honest.Open(h.now, 0, &proto.Hello{Stamp: h.now}, thief)
	}
	for viewing := range 120 {
		s := &proto.Subscription{Stamp: h.now, Viewing: viewing, Feed: "main", Take: rightTake, PartTime: media.PartTime, SignalKbps: 100_000, Rewound: true}
		for i := range proto.MaxWishes {
			w := proto.Wish{Seq: int(h.now/plan.SegmentTime) - 6 + i, Rung: 2, Plays: h.now}
			for index := range w.Slices {
				w.Slices[index] = media.AllSlices
			}
			s.Wishes = append(s.Wishes, w)
		}
		if admitted {
			_ = honest.Receive(h.now, posing, s)
		}
		for range 25 {
			thief.unsent = nil
			h.run(20 * ms)
		}
	}
	if _, total := h.stalls(); total > time.Second {
		t.Error(h.story())
	}
}
