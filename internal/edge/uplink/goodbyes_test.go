package uplink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestEachConnectionIsToldOfTheLastGoodbyesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const all = proto.MaxGoodbyes + 5
		var g Goodbyes
		for viewer := range plan.ViewerID(all) {
			g.Note(viewer)
		}
		time.Sleep(time.Minute)
		for told, first := range map[int]int{0: 5, all - 1: all - 1} {
			m, count := g.Since(told)
			if count != all || len(m.List) != all-first || m.List[0] != (proto.Goodbye{Viewer: plan.ViewerID(first), Ago: time.Minute}) {
				t.Errorf("after %d it is told of %d, from %+v", told, len(m.List), m.List[0])
			}
		}
		if m, _ := g.Since(all); m != nil {
			t.Error("it is told again")
		}
	})
}
