package catalog

import (
	"errors"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestAnOriginThatHasNotReadItsDiskDoesNotTakeItForEmpty(t *testing.T) {
	c, name := New(now, paired()), media.ID{Feed: goal.Feed}
	c.Connected(0)
	c.CaughtUp(now.Add(hungAfter), 0, false)
	_, status := c.Status(name)
	_, withdrawal := c.Withdraw(now, name)
	for call, err := range map[string]error{"list": c.KnowsVenue(), "cut": put(c, goal.Feed, 1, now, nil), "status": status, "withdrawal": withdrawal} {
		if !c.Informed() || !errors.Is(err, ErrUnread) {
			t.Errorf("a %s is answered with %v", call, err)
		}
	}
	if err := c.Publish(now, onlySeq(media.ID{Feed: "main", Take: 1})); !errors.Is(err, ErrUnknown) {
		t.Errorf("a camera is not told to declare its take again: %v", err)
	}
	c.CaughtUp(now.Add(hungAfter), 0, true)
	if err := put(c, goal.Feed, 1, now, nil); err != nil || c.KnowsVenue() == nil {
		t.Errorf("beside a peer that knows every name, a cut gets %v, and a list %v", err, c.KnowsVenue())
	}
}
