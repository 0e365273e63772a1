package trust

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestAnEdgeCanVouchForAStockPlayerAsItselfButNotForAPhone(t *testing.T) {
	a, keys := openVenue(t)
	markOf := func(ticket string) string {
		_, token := proto.SplitTicket(ticket)
		_, key := proto.SplitToken(token)
		return proto.StockMark(key)
	}
	ticket := must(a.Ticket("42", time.Hour))
	_, proof := proto.SplitToken(proto.Shown(ticket, 1))
	voucher := must(keys[1].Vouch(jwtOf(ticket), 0))
	for shown, itself := range map[string]bool{
		proto.JoinTicket(markOf(ticket), voucher):                              true,
		must(keys[1].Vouch(jwtOf(must(a.StockTicket("42", time.Hour, 1))), 0)): true,
		voucher:                          false,
		proto.JoinTicket(proof, voucher): false,
		proto.JoinTicket(markOf(must(a.Ticket("42", time.Hour))), voucher): false,
	} {
		if viewer := must(keys[0].CheckTicket(shown, time.Now())).OnSharedLink().Viewer; viewer == 42 != itself {
			t.Errorf("%.100s stands for viewer %d", shown, viewer)
		}
	}
}

// unmarkedGuests are the viewers that two edges' vouchers make of subject 42, which has shown each only a proof.
func unmarkedGuests(t *testing.T) (first, second plan.ViewerID) {
	a, keys := openVenue(t)
	guestOf := func(sponsor *Keys) plan.ViewerID {
		voucher := must(sponsor.Vouch(jwtOf(must(a.Ticket("42", time.Hour))), 0))
		return must(keys[0].CheckTicket(voucher, time.Now())).OnSharedLink().Viewer
	}
	return guestOf(keys[1]), guestOf(keys[2])
}

func TestMoreEdgesEarnATicketNoMoreGuests(t *testing.T) {
	if first, second := unmarkedGuests(t); first != second {
		t.Errorf("it is viewers %d and %d", first, second)
	}
}

func TestAHolderThatMakesItsOwnProofsHasOneShareOfALink(t *testing.T) {
	if knownbug.Fails(t, "N-doors-10", "it is also viewer") {
		return
	}
	if guest, _ := unmarkedGuests(t); guest != 42 {
		t.Errorf("it is also viewer %d", guest)
	}
}
