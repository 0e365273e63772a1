package hlsserver

import (
	"net/http"
	"testing"
)

func TestBugAWithdrawnTakeKeepsItsInitSegmentAndLosesItsVideo(t *testing.T) {
	const take = "good/camera~000000000001/0/"
	m := &model{init: []byte("header")}
	get := m.open()
	m.publish(1, 100)
	get("good/camera/0/index.m3u8")
	m.gone = true
	m.list(0)
	get("good/camera/0/index.m3u8")
	if header, video := get(take+"init.mp4").Body.String(), get(take+"100.m4s").Code; header != "header" || video != http.StatusNotFound {
		t.Errorf("a player of the last playlist gets %q, and then %d", header, video)
	}
}
