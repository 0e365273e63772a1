package intake

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const sealKey = "the venue's"

func sealedAt(at time.Duration, r plan.Report) plan.Report {
	r.Seal = proto.SealOf(r, proto.Secret(sealKey, r.Viewer), (time.Hour + at).Milliseconds())
	return r
}

// sealing is an Intake that knows of viewer 7's phone, which seals, on these links.
func sealing(links ...plan.LinkID) *Intake {
	in := &Intake{SealKey: func() string { return sealKey }}
	for _, link := range links {
		in.connect(link, 7)
	}
	return in
}

func (in *Intake) carry(via plan.LinkID, at time.Duration, r plan.Report) {
	r.Paths = slices.Clone(r.Paths)
	batch := []plan.Report{r}
	in.CheckSeals(batch)
	in.take(at, Link{Status: plan.Status{Link: via}, Contact: Contact{Sent: at}}, batch)
}

// asSaid takes out what the intake has only worked out.
func asSaid(reports []plan.Report) []plan.Report {
	for i := range reports {
		reports[i].Arriving = false
	}
	return reports
}

func (in *Intake) wantOnly(t *testing.T, now time.Duration, want ...plan.Report) {
	t.Helper()
	if got := asSaid(in.Reports(now)); len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
		t.Fatalf("at %v the plan has %+v, want %+v", now, got, want)
	}
}

// Link 9 holds all that the viewer's phone has shown or sent to any link. It forges reports in every slot, always has
// the last word, and may have had the first for a minute. It changes nothing.
func TestALinkCannotOverruleAnothersReport(t *testing.T) {
	for lie, c := range forgeries() {
		for means, forge := range map[string]func(newest plan.Seal) plan.Report{
			"with no seal":          func(plan.Seal) plan.Report { return c.forged },
			"under the true seal":   func(newest plan.Seal) plan.Report { r := c.forged; r.Seal = newest; return r },
			"as the phone once did": func(plan.Seal) plan.Report { return sealedAt(-time.Second, c.forged) },
			"and dates that anew": func(newest plan.Seal) plan.Report {
				r := sealedAt(-time.Second, c.forged)
				r.Seal.DateMs = newest.DateMs + 1
				return r
			},
			"with a ticket of its own": func(newest plan.Seal) plan.Report {
				r := c.forged
				r.Seal = proto.SealOf(r, proto.Secret(sealKey, 8), newest.DateMs+1)
				return r
			},
		} {
			for order, lead := range map[string]time.Duration{"second": 0, "first": time.Minute} {
				t.Run(lie+" "+means+", speaking "+order, func(t *testing.T) {
					in, honest := sealing(0, 1, 2, 3, liar), sealedAt(0, c.honest)
					for now := time.Minute - lead; now < time.Minute; now += plan.Slot {
						in.carry(liar, now, forge(plan.Seal{DateMs: 1}))
					}
					for slot := range 20 {
						now := time.Minute + time.Duration(slot)*plan.Slot
						if slot%4 != 3 { // its report misses a batch
							honest = sealedAt(now, c.honest)
							in.carry(0, now, honest)
						}
						in.carry(liar, now+10*ms, forge(honest.Seal))
						in.carry(liar, now+plan.Slot-10*ms, forge(honest.Seal))
						in.wantOnly(t, now+plan.Slot, honest)
					}
				})
			}
		}
	}
}

func TestTheNewestSealedReportStandsAtOnceWhoeverCarriesIt(t *testing.T) {
	in := sealing(0, 1, 2)
	for slot, via := range []plan.LinkID{0, 1, 1, 2, 0} {
		now := time.Duration(slot) * plan.Slot
		r := sealedAt(now, watching(7, via, (via+1)%3))
		in.carry(via, now, r)
		in.wantOnly(t, now, r)
	}
	in.carry(1, 5*plan.Slot, sealedAt(5*plan.Slot, plan.Report{Viewer: 7}))
	in.wantOnly(t, 5*plan.Slot)
	if in.Sweep(time.Minute); slices.ContainsFunc(in.links, func(l *Link) bool { return l.reporting != 0 }) {
		t.Errorf("links %+v", in.links)
	}
}

func TestALinkCannotAgeASealedReport(t *testing.T) {
	in, r := sealing(0, liar), sealedAt(time.Minute, watching(7, 0, liar))
	in.carry(0, time.Minute, r)
	in.take(time.Minute, Link{Status: plan.Status{Link: liar}, Contact: Contact{Sent: 0}}, []plan.Report{r})
	in.wantOnly(t, time.Minute, r)
}

func TestASealedReportBooksOnlyLinksThatHaveTheViewer(t *testing.T) {
	in, r := sealing(0), sealedAt(0, watching(7, 0, 1))
	in.carry(0, 0, r)
	r.Paths[1].State = plan.Down
	in.wantOnly(t, 0, r)
}

func TestAReportWithNoSealCountsOnlyForTheLinkThatBroughtIt(t *testing.T) {
	in, want := sealing(0, 1, liar), watching(7, liar, 0, 1)
	in.carry(liar, 0, want)
	want.Paths[1].State, want.Paths[2].State = plan.Down, plan.Down
	in.wantOnly(t, 0, want)
}
