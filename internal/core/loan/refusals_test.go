package loan

import (
	"testing"
	"time"
)

func TestBugOneEdgeWithAnOldVenueFileSilencesNoListedEdge(t *testing.T) {
	b := Board{}
	b.Refuse(time.Second, 1)
	if b.Post(time.Second, 2, Claims{}); b.Refused(time.Second) {
		t.Error("one refusal outweighs an edge that lists the reader")
	}
	if b.Refuse(time.Second, 2); !b.Refused(time.Second) {
		t.Error("every edge refuses the reader, and it sends on")
	}
}
