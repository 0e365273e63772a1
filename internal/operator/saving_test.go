package operator

import "testing"

func TestOriginsThatAreOnlySavingAreNoTrouble(t *testing.T) {
	var v Verdict
	saving := Origin{Unready: "saving goal", Saving: true}
	if v.judgeOrigins([]Origin{saving, saving}); len(v.Troubles) > 0 {
		t.Errorf("the verdict is %+v", v)
	}
}
