package intake

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// Only a link that a viewer has connected to has seen its ticket, so the ticket is a link's proof that it may speak of
// that viewer. Checking the signatures of 100,000 tickets would take a controller that has just started over 5 s, and
// is seldom needed: a link that shows the very ticket that another holds has proved itself to that one. So a signature
// is checked only when two links differ, and only once.

// checksPerBatch bounds the time that one batch can cost to some 4 ms. A dispute that must wait comes up again with the
// viewer's next report.
const checksPerBatch = 64

type verdict uint8

const (
	unchecked verdict = iota
	genuine
	forged
)

type ticket struct {
	token   string
	verdict verdict
	kbps    plan.Kbps // of the link's path to the viewer (roster.go)
}

// Show notes the ticket that a viewer has shown a link or, if token is empty, that the viewer has left it. It keeps no
// more than quota for the link.
func (in *Intake) Show(link plan.LinkID, viewer plan.ViewerID, token string, quota int) {
	if in.tickets == nil {
		in.tickets = map[plan.LinkID]map[plan.ViewerID]ticket{}
	}
	if in.tickets[link] == nil {
		in.tickets[link] = map[plan.ViewerID]ticket{}
	}
	shown := in.tickets[link]
	if delete(shown, viewer); token != "" && len(shown) < quota {
		shown[viewer] = ticket{token: token}
	}
	in.remeasure(link, viewer, 0)
}

// ForgetTickets is for a link that has connected again, and will show them all anew.
func (in *Intake) ForgetTickets(link plan.LinkID) { delete(in.tickets, link) }

// judge tells whether a link holds a viewer's ticket, as far as the link other is concerned. Two thieves who agree on a
// forgery thus convince only each other.
func (in *Intake) judge(link plan.LinkID, viewer plan.ViewerID, other plan.LinkID) verdict {
	t, shown := in.tickets[link][viewer]
	switch {
	case !shown:
		return forged
	case t.token == in.tickets[other][viewer].token:
		return genuine
	case t.verdict == unchecked && in.checksLeft > 0:
		in.checksLeft--
		if t.verdict = forged; in.Verify(viewer, t.token) {
			t.verdict = genuine
		}
		in.tickets[link][viewer] = t
	}
	return t.verdict
}
