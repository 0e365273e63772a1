package uplink

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestBugAnEdgeThatIsNotHeardTakesNoMorePlans(t *testing.T) {
	var line oneWay
	var got []proto.Message
	first, second, third, heard := &proto.Orders{}, &proto.Orders{}, &proto.Orders{}, &proto.Heard{}
	for _, m := range []proto.Message{first, second, third, heard} {
		line.unanswered.Add(1)
		line.pass(m, func(m proto.Message) { got = append(got, m) })
	}
	if !slices.Equal(got, []proto.Message{first, third, heard}) {
		t.Errorf("it took %v", got)
	}
}
