package main

import (
	"slices"
	"testing"

	"github.com/alecthomas/kong"
)

func TestATicketMayBeginWithAHyphen(t *testing.T) {
	for _, want := range []string{"a_b~c.d", "-a_b~c.d", "--a_b~c.d"} {
		for _, args := range [][]string{{"--ticket", want, "URL"}, {"URL", "--ticket=" + want}} {
			var c gatewayCmd
			if _, err := kong.Must(&c).Parse(args); err != nil || string(c.Ticket) != want || c.URL != "URL" {
				t.Errorf("%q gave %+v, and %v", args, c, err)
			}
		}
	}
}

func TestRevokeTakesEveryTicketThatItIsGiven(t *testing.T) {
	var c revokeCmd
	_, err := kong.Must(&c).Parse([]string{"--dir", t.TempDir(), "--ticket", "-a,b", "--ticket=c", "--ticket", ""})
	if want := (tickets{"-a,b", "c", ""}); err != nil || !slices.Equal(c.Ticket, want) {
		t.Errorf("got %q and %v, want %q", c.Ticket, err, want)
	}
}
