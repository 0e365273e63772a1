package ingest

import (
	"slices"
	"testing"
)

func TestAReplayIsSavedOnlyWhereAllItsAnglesAre(t *testing.T) {
	lead := Status{Name: "goal", FullName: "goal~000000000001", Length: 1, LengthMs: 2000, Saved: true}
	angle := Status{Name: "goal.net", FullName: "goal.net~000000000002", Length: 1, LengthMs: 2000, Saved: true, AngleOf: lead.FullName}
	lists := []said[takes]{{"o0", takes{angle, lead}}, {"o1", takes{lead}}}
	if all := mergeLists(lists, nil); len(all) != 1 || !slices.Equal(all[0].SavedOn, []string{"o0"}) {
		t.Errorf("it is listed as %+v", all)
	}
	angle.Removed = true
	if all := mergeLists(lists, takes{angle}); len(all) != 1 || len(all[0].SavedOn) != 2 {
		t.Errorf("with the angle withdrawn, it is listed as %+v", all)
	}
}

func TestAnAngleThatIsHeldAloneIsListed(t *testing.T) {
	const lead, angle = "goal~000000000001", "goal.net~000000000002"
	for leadHeld, want := range map[bool]int{false: 2, true: 1} {
		list := takes{{FullName: lead, Length: 1, Held: leadHeld}, {FullName: angle, Length: 1, AngleOf: lead, Held: true}}
		if all := mergeLists([]said[takes]{{"o0", list}}, nil); len(all) != want {
			t.Errorf("with its lead held (%v) the list is %+v", leadHeld, all)
		}
	}
}
