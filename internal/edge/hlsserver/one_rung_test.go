package hlsserver

import (
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// hls.js changes edge only by Content Steering.
func TestBugAPlayerOnASingleRungIsToldOfOtherEdges(t *testing.T) {
	if knownbug.Fails(t, "T34-2") {
		return
	}
	m := &model{shared: true}
	get := m.open()
	m.publish(1, 100, 101, 102)
	if playlist := get(keyedTicket + "/camera/0/index.m3u8").Body.String(); !strings.Contains(playlist, "CONTENT-STEERING") {
		t.Errorf("it is given only\n%s", playlist)
	}
}
