package leadership

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// evening runs controllers a, b and c on one store, which a leads at first. It tells of every later claim.
type evening struct {
	lasts time.Duration
	// tired is what a controller's lag meter says, and solveTime how long it takes over a plan. Either may be nil.
	tired     func(name string, now time.Duration, leading bool) bool
	solveTime func(name string, now time.Duration) time.Duration
}

func (e evening) claims() string {
	var story []string
	var head Head
	all := []string{"a", "b", "c"}
	machines, solvedAt := []*Machine{New("a", all, 0), New("b", all, 0), New("c", all, 0)}, map[*Machine]time.Duration{}
	for now, planned := time.Duration(0), time.Duration(0); now < e.lasts; now += 10 * ms {
		for _, m := range machines {
			if at, solving := solvedAt[m]; solving {
				if now >= at {
					outcome := Refused
					if step := m.Solved(now); step.Head.Epoch == head.Epoch {
						head, outcome = step.Head, Acknowledged
					}
					if delete(solvedAt, m); m.Committed(now, outcome).Action == Send {
						planned = now
					}
				}
				continue
			}
			v := View{StoreReady: true, Head: head, Links: Links{Settled: true, Heard: 60, Listed: 60}}
			if v.Tired = e.tired != nil && e.tired(m.name, now, head.Leader == m.name); now-planned > 750*ms {
				v.Links.Starved = 60
			}
			switch step := m.Tick(now, v); step.Action {
			case Claim:
				if m.Claimed(now, Acknowledged); now > 0 {
					story = append(story, fmt.Sprintf("%s at %.1f", m.name, now.Seconds()))
				}
				head = step.Head
			case Solve:
				if solvedAt[m] = now; e.solveTime != nil {
					solvedAt[m] += e.solveTime(m.name, now)
				}
			}
		}
	}
	return strings.Join(story, ", ")
}

func TestWhoLeadsWhenControllersAreTired(t *testing.T) {
	const s = time.Second
	during := func(from, until time.Duration, names string) func(string, time.Duration, bool) bool {
		return func(name string, now time.Duration, _ bool) bool {
			return from <= now && now < until && strings.Contains(names, name)
		}
	}
	solves := func(from, takes time.Duration, names string) func(string, time.Duration) time.Duration {
		return func(name string, now time.Duration) time.Duration {
			if now >= from && strings.Contains(names, name) {
				return takes
			}
			return 0
		}
	}
	for _, c := range []struct {
		name string
		evening
		want string
	}{
		{"the leader is replaced at its next plan, and stays so", evening{60 * s, during(10*s, 30*s, "a"), nil}, "b at 10.0"},
		{"by the standby that is not tired", evening{60 * s, during(10*s, 30*s, "ab"), nil}, "c at 10.0"},
		{"also if only its solves are slow", evening{60 * s, nil, solves(10*s, 600*ms, "a")}, "b at 10.3"},
		{"or have crept up to over a slot", evening{60 * s, nil, func(name string, now time.Duration) time.Duration {
			return solves(0, min(now/20, 600*ms), "a")(name, now)
		}}, "b at 11.1"},
		{"tired standbys change nothing", evening{60 * s, during(10*s, 30*s, "bc"), nil}, ""},
		{"nor do all, tiring and recovering at once", evening{60 * s, during(10*s, 30*s+100*ms, "abc"), nil}, ""},
		{"a tired leader that stops is replaced by another that is tired", evening{20 * s, during(5*s, 20*s, "abc"), solves(10*s, time.Hour, "a")}, "b at 10.3"},
	} {
		if got := c.claims(); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestControllersThatAreEquallyTiredDoNotTakeTurnsForEver(t *testing.T) {
	always := func(string, time.Duration, bool) bool { return true }
	for name, e := range map[string]evening{
		"all plans are late":    {time.Hour, always, func(string, time.Duration) time.Duration { return 900 * ms }},
		"leading is what tires": {time.Hour, func(_ string, _ time.Duration, leading bool) bool { return leading }, nil},
	} {
		// Each of three waits 10 s, 20 s and so on, which fills an hour in nine turns.
		if n := strings.Count(e.claims(), " at "); n > 3*9 {
			t.Errorf("%s: %d claims in an hour", name, n)
		}
	}
}

func TestALeaderThatTiresOnlyNowAndThenIsAlwaysReplaced(t *testing.T) {
	const period = 100 * time.Second
	var victim string
	e := evening{lasts: time.Hour, tired: func(name string, now time.Duration, leading bool) bool {
		if leading && now%period < period/2 {
			victim = name
		}
		return name == victim && now%period >= period/2 && now%period < period/2+5*time.Second
	}}
	if n := strings.Count(e.claims(), " at "); n != int(e.lasts/period) {
		t.Errorf("%d claims", n)
	}
}

func TestALeaderThatIsNotTiredDrawsRaftsLeadToItsOwnReplica(t *testing.T) {
	for _, c := range []struct {
		name     string
		tired    bool
		wonUntil time.Duration
		want     string
	}{
		{"a standby's replica leads", false, 0, "[20 510 1010 1510]"},
		{"its own does", false, time.Hour, "[]"},
		{"its own has just lost to one whose controller may claim", false, 400 * ms, "[1510]"},
		{"it is tired", true, 0, "[]"},
	} {
		m, v := New("me", []string{"me"}, 0), healthy()
		v.Head.Vacant, v.Tired = true, c.tired
		var campaigns []int64
		for now := time.Duration(0); now < 2*time.Second; now += 10 * ms {
			if v.WonTerm = 0; now < c.wonUntil {
				v.WonTerm = 7
			}
			switch step := m.Tick(now, v); step.Action {
			case Claim:
				m.Claimed(now, Acknowledged)
			case Solve:
				v.Head = m.Solved(now).Head
				m.Committed(now, Acknowledged)
			case Campaign:
				campaigns = append(campaigns, now.Milliseconds())
			}
		}
		if got := fmt.Sprint(campaigns); got != c.want {
			t.Errorf("%s: campaigns at %s ms, want %s", c.name, got, c.want)
		}
	}
}
