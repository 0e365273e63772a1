package media

import (
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestOriginsSignWhichReplayAnAngleIsOf(t *testing.T) {
	if knownbug.Fails(t, "N-trust-4", "one statement") {
		return
	}
	angleOf := func(lead ID) *Statement {
		return Description{Feed: "goal.net", Take: 3, Kind: Replay, Length: 1, Shot: Shot{Lead: lead}}.Statement()
	}
	if reflect.DeepEqual(angleOf(ID{Feed: "goal", Take: 1}), angleOf(ID{Feed: "goal", Take: 2})) {
		t.Error("one statement vouches for it as an angle of either")
	}
}
