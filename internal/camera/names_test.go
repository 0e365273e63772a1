package camera

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAReplayWithNoTitleIsListedAsFansSeeIt(t *testing.T) {
	r := publishing(t)
	client := r.Client(node.OperatorFolder)
	_, err := Clip{File: fileOf(t, "mp4", flashes+x264+"-t 1"), Name: "goal", Progress: unheeded}.Publish(t.Context(), client, r.Venue)
	rig.Must(t, err)
	if replays, err := client.Replays(t.Context()); len(replays) != 1 || replays[0].Title != "goal" {
		t.Errorf("it lists %+v, %v", replays, err)
	}
}

func TestAnInterruptedUploadLeavesItsNameFree(t *testing.T) {
	r := publishing(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	client, clip := r.Client(node.OperatorFolder), Clip{File: fileOf(t, "mp4", flashes+x264+"-t 60"), Name: "goal"}
	clip.Progress = func(stage string, done, _ time.Duration) {
		if stage == "sending" && done > 0 {
			interrupt()
		}
	}
	if _, err := clip.Publish(ctx, client, r.Venue); err == nil {
		t.Fatal("it was not interrupted")
	}
	_, err := clip.Publish(t.Context(), client, r.Venue)
	rig.Must(t, err)
}
