package intake

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A phone whose ticket has a secret seals its reports (proto/seal.go). A sealed report is the phone's own word whichever
// link carries it, so the newest one stands alone, and it does not matter who spoke first. All that a link can do is hold
// reports back, or repeat old ones, and the phone's next report through any other link ends that.

func (c claim) sealed() bool { return c.report.Seal.DateMs > 0 }

// CheckSeals takes the bad seals off a batch's reports, which must be done before Take. It is most of a batch's cost, and
// uses nothing but SealKey, so that many batches can be checked at once.
func (in *Intake) CheckSeals(reports []plan.Report) {
	key := in.SealKey()
	for i, r := range reports {
		if r.Seal.DateMs > 0 && r.Seal != proto.SealOf(r, proto.Secret(key, r.Viewer), r.Seal.DateMs) {
			reports[i].Seal = plan.Seal{}
		}
	}
}

// takeSealed counts the report's life from its arrival. By the link's own date, a link could have it expire at once.
func (in *Intake) takeSealed(r plan.Report, via *Link) {
	e := in.entryFor(r.Viewer, via)
	if e == nil {
		return
	}
	var c claim
	if i := slices.IndexFunc(e.claims, claim.sealed); i >= 0 {
		switch sinceMs := r.Seal.DateMs - e.claims[i].report.Seal.DateMs; {
		case sinceMs < 0:
			return
		case sinceMs <= reportLife.Milliseconds(): // an older one was repeated, and does not show that a path was just now up
			c = e.claims[i]
		}
	}
	for i, p := range r.Paths {
		if p.State != plan.Down && p.Link != via.Link && !c.isUp(p.Link) && in.tickets[p.Link][r.Viewer].token == "" {
			r.Paths[i].State = plan.Down
		}
	}
	in.fillMeasured(r, c.report.Paths)
	c.replace(r, via.Link, in.lastBatch)
	if e.sent = c.sent; len(e.claims) == 1 && e.claims[0].via == via.Link {
		e.claims[0] = c
		return
	}
	in.dropClaims(e, func(old claim) bool { return old.sealed() || old.via == via.Link || !in.hasSecret(old.via, r.Viewer) })
	e.claims = append(e.claims, c)
	via.reporting++
}

// hasSecret tells whether a link has been shown the whole ticket, as a stock player may show it. The link then speaks
// for the viewer as well as any phone.
func (in *Intake) hasSecret(link plan.LinkID, viewer plan.ViewerID) bool {
	secret, _ := proto.SplitTicket(in.tickets[link][viewer].token)
	return secret != "" && secret == proto.Secret(in.SealKey(), viewer)
}

// overruled tells whether a report with no good seal gives way to a sealed one.
func (in *Intake) overruled(e *entry, via plan.LinkID) bool {
	return slices.ContainsFunc(e.claims, claim.sealed) && !in.hasSecret(via, e.viewer)
}

// wantsSeal tells whether a path must be left out of a report with no good seal: another link has a phone that seals.
// That link then gets no grant, which shows the phone that its reports are not getting through, and it sends them by all.
func (in *Intake) wantsSeal(via plan.LinkID, viewer plan.ViewerID, other plan.LinkID) bool {
	return other != via && proto.Seals(in.tickets[other][viewer].token) && !in.hasSecret(via, viewer)
}
