package replaystore

import (
	"encoding/json"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// That release counts each description that it can read against max_replays.
func TestVersion020TakesNoAngleForAReplay(t *testing.T) {
	if knownbug.Fails(t, "N-replays-23", "it counts") {
		return
	}
	angle := media.Description{Feed: "goal.net", Take: 2, Kind: media.Replay, Length: 1, Shot: media.Shot{Lead: media.ID{Feed: "goal", Take: 1}}}
	var old struct{ Feed *struct{ Feed string } }
	if _ = json.Unmarshal(savedFile(t, t.TempDir(), angle)[headBytes:], &old); old.Feed != nil {
		t.Errorf("it counts %s", old.Feed.Feed)
	}
}
