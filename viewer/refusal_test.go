package viewer

import (
	"testing"

	"github.com/gorilla/websocket"
)

func TestOnlyARefusalOfTheTicketIsCalledOne(t *testing.T) {
	refusal := func(why string) error { return &websocket.CloseError{Code: websocket.ClosePolicyViolation, Text: why} }
	silent, unplaced, revoked := &route{err: errHungUp}, &route{err: unplacedError{refusal("any words")}}, &route{err: refusal("bad ticket")}
	at := func(address string) *route { return &route{Path: Path{Address: address}, err: revoked.err} }
	for name, c := range map[string]struct {
		routes []*route
		want   bool
	}{
		"one network is on no link, and the other is silent": {[]*route{unplaced, silent}, false},
		"the only network is on no link":                     {[]*route{unplaced}, false},
		"one network is silent, and the ticket is revoked":   {[]*route{revoked, silent}, true},
		"a link refuses its own proof":                       {[]*route{at("link")}, true},
		"what may be an edge refuses a link's proof":         {[]*route{at("unknown")}, false},
	} {
		v := &Viewer{routes: c.routes, leadsToEdge: map[string]bool{"link": false}}
		if refused, err := v.failure(); refused != c.want {
			t.Errorf("%s: refused is %v, for %v", name, refused, err)
		}
	}
}
