package trust

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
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
