package record

import (
	"strings"
	"testing"
)

func written(line Line) string {
	var b strings.Builder
	NewWriter(&b).Write(line)
	return b.String()
}

func TestASegmentHasEitherPartsOrDoneAndPlayed(t *testing.T) {
	inParts := Segment{Requested: 1_800_000_000}
	inParts.AddPart(1_800_000_000.01234, 1_800_000_000.05)
	inParts.AddPart(1_800_000_000.1, 1_800_000_000.25)
	for want, line := range map[string]Line{
		`"requested":1800000000,"parts":[[12.34,50],[100,250]],"epoch"`: inParts,
		`"requested":1,"done":2,"played":3,"epoch"`:                     Segment{Requested: 1, Done: 2, Played: 3},
	} {
		if got := written(line); !strings.Contains(got, want) {
			t.Errorf("got %s, want it to contain %s", got, want)
		}
	}
}

func TestAPartHasTheFieldsOfAPublishedSegment(t *testing.T) {
	got := written(Part{Published: Published{T: 1, Node: "o0", Feed: "main", Seq: 2, Rung: 3, Bytes: 4, SHA256: "ab"}})
	if want := `{"ev":"part","t":1,"node":"o0","feed":"main","seq":2,"rung":3,"bytes":4,"sha256":"ab","part":0}` + "\n"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
