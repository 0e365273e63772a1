package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// dials lists the first times at which a watching phone dials its one link, which answers each dial as the test says. The phone
// is woken only, and exactly, when it has asked to be.
func dials(t *testing.T, config phone.Config, answer func(p *phone.Phone, now time.Duration)) (at []time.Duration) {
	p, now, open := phone.New(config), time.Duration(0), false
	p.Move(now, []phone.Reach{{Link: 3}})
	p.Watch(now, "main")
	for len(at) < 10 {
		work := p.Advance(now)
		if open = open && len(work.Hangups) == 0; len(work.Dials) == 0 {
			if now = work.Wake; now > time.Hour {
				t.Fatalf("it sleeps for good, after dials at %v", at)
			}
			continue
		}
		if open {
			t.Fatalf("at %v it dials without hanging up", now)
		}
		at = append(at, now)
		open = answer == nil
		if answer != nil {
			answer(p, now)
		}
	}
	return at
}

func TestHowSoonAPhoneDialsAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		blind       bool
		answer      func(*phone.Phone, time.Duration)
		least, most time.Duration
	}{
		"a refused dial":     {false, func(p *phone.Phone, now time.Duration) { p.Lost(now, phone.OwnRoute(3), false) }, 50 * ms, 250 * ms},
		"a bad ticket":       {false, func(p *phone.Phone, now time.Duration) { p.Lost(now, phone.OwnRoute(3), true) }, time.Second, 5 * time.Second},
		"a lost SYN":         {false, nil, 200 * ms, time.Second - ms}, // before TCP would repeat it
		"a lost SYN, unseen": {true, nil, time.Second, 4 * time.Second},
		"a slow handshake":   {false, func(p *phone.Phone, _ time.Duration) { p.Accepted(phone.OwnRoute(3)) }, 4 * time.Second, 10 * time.Second},
		"silence": {false, func(p *phone.Phone, now time.Duration) {
			p.Greeting(now, phone.OwnRoute(3))
			p.Receive(now, phone.OwnRoute(3), &proto.Welcome{Link: 3, Ladder: ladder})
		}, proto.HangUpAfter, proto.HangUpAfter},
		"another link's welcome": {false, func(p *phone.Phone, now time.Duration) {
			p.Receive(now, phone.OwnRoute(3), &proto.Welcome{Link: 4, Ladder: ladder})
		}, 200 * ms, time.Second - ms},
	} {
		at := dials(t, phone.Config{BlindDial: c.blind}, c.answer)
		for i := 1; i < len(at); i++ {
			if gap := at[i] - at[i-1]; gap < c.least || gap > c.most {
				t.Errorf("after %s it dials at %v", name, at)
				break
			}
		}
	}
}

func TestPhonesDoNotDialAgainInStep(t *testing.T) {
	t.Parallel()
	refuse := func(p *phone.Phone, now time.Duration) { p.Lost(now, phone.OwnRoute(3), false) }
	if one, other := dials(t, phone.Config{Seed: 1}, refuse), dials(t, phone.Config{Seed: 2}, refuse); slices.Equal(one, other) {
		t.Errorf("both dial at %v", one)
	}
}

func TestAMoveEndsOnlyThePathsThatAreOutOfReach(t *testing.T) {
	t.Parallel()
	h := newSeat(t)
	h.run(3 * time.Second)
	kept := h.links[0].conn
	h.move(1800)
	if h.playsToTheEnd(); h.links[0].conn != kept || h.links[1].conn != nil {
		t.Error("it has hung up on the link that it reaches, or not on the other")
	}
}

func TestTheGreetingShowsNoSecretAndCarriesTheTap(t *testing.T) {
	t.Parallel()
	p := phone.New(phone.Config{Ticket: proto.JoinTicket("secret", "token")})
	p.Move(0, []phone.Reach{{Link: 3}})
	p.Advance(0)
	p.Watch(ms, "main") // during the handshake
	p.Advance(ms)
	greeting := p.Greeting(2*ms, phone.OwnRoute(3))
	if hello, tap := greeting[0].(*proto.Hello), greeting[1].(*proto.Subscription); hello.Ticket != "~token" || tap.Feed != "main" || len(tap.Wishes) == 0 {
		t.Errorf("it greets with %+v and %+v", hello, tap)
	}
	p.Receive(3*ms, phone.OwnRoute(3), &proto.Welcome{Link: 3, Ladder: ladder})
	sent := p.Advance(3 * ms).Sends[0].Messages
	r := sent[len(sent)-1].(*proto.Report).Report
	if r.Phase != plan.Starting || r.Seal != proto.SealOf(r, "secret", 3) {
		t.Errorf("its first report is %+v", r)
	}
}

func TestAPathWithALongRoundTripConnects(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{260 * ms, 500 * ms, 900 * ms} {
		if now := dialsUntilAnswered(roundTrip); now > time.Second+roundTrip {
			t.Errorf("with a round trip of %v, no dial was answered for %v", roundTrip, now)
		}
	}
}

// Beyond 2 s a phone taps anew before any answer can have come.
func TestAPathWithARoundTripOfOverASecondConnectsAndPlays(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{1100 * ms, 1900 * ms} {
		at := dialsUntilAnswered(roundTrip)
		h := newHall(t, 1, replay(1, 5))
		h.links[0].delay = roundTrip / 2
		h.run(3 * time.Second)
		h.tap("main")
		if h.run(20 * time.Second); at > 5*time.Second+roundTrip || !h.status().Ended {
			t.Errorf("with a round trip of %v, a dial was answered after %v, and it had %s", roundTrip, at, h.story())
		}
	}
}

// dialsUntilAnswered returns when a dial has first lasted for a round trip, or a minute.
func dialsUntilAnswered(roundTrip time.Duration) (now time.Duration) {
	p, dialled := phone.New(phone.Config{}), time.Duration(0)
	p.Move(now, []phone.Reach{{Link: 3}})
	for ; now < dialled+roundTrip && now < time.Minute; now += ms {
		if len(p.Advance(now).Dials) > 0 {
			dialled = now
		}
	}
	return now
}

func TestALinkThatWasDarkForSecondsIsFoundAtOnce(t *testing.T) {
	t.Parallel()
	for dark := 2200 * ms; dark < 9*time.Second; dark += 330 * ms {
		h := newHall(t, 1, live(1, 0, 0))
		h.tap("main")
		for range 2 {
			h.run(3 * time.Second)
			h.links[0].cut = true
			h.run(dark)
			h.links[0].cut = false
			if h.run(300 * ms); h.status().Paths[0].State != plan.Up {
				t.Errorf("0.3 s after %v in the dark, the path is still down", dark)
			}
		}
	}
}
