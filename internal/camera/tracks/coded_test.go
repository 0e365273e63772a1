package tracks

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/asticode/go-astits"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

const (
	sps          = "\x00\x00\x01\x67\x42\xc0\x0a\xda\x7a\x10"
	firstSlice   = "\x00\x00\x01\x65\x88"
	furtherSlice = "\x00\x00\x01\x65\x44"
)

// pesList writes a PES of H.264 for each text, and gives the packets of each. One that begins with a plus has no stamps.
func pesList(t testing.TB, texts ...string) (all [][]byte) {
	var out bytes.Buffer
	mux := astits.NewMuxer(context.Background(), &out)
	mux.SetPCRPID(256)
	if err := mux.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: 256, StreamType: astits.StreamTypeH264Video}); err != nil {
		t.Fatal(err)
	}
	for i, text := range texts {
		header := &astits.PESOptionalHeader{MarkerBits: 2}
		text, goesOn := strings.CutPrefix(text, "+")
		if !goesOn {
			header.PTSDTSIndicator, header.PTS = astits.PTSDTSIndicatorOnlyPTS, &astits.ClockReference{Base: int64(3000 * i)}
		}
		if _, err := mux.WriteData(&astits.MuxerData{PID: 256, PES: &astits.PESData{Header: &astits.PESHeader{OptionalHeader: header}, Data: []byte(text)}}); err != nil {
			t.Fatal(err)
		}
		all = append(all, slices.Clone(out.Bytes()))
		out.Reset()
	}
	return all
}

// codedOf tells how many units each picture has that is given up by the end of some packets.
func codedOf(t *testing.T, packets [][]byte) (units []int) {
	s := Splitter{Open: func(Track) (io.WriteCloser, error) { return new(kept), nil }, Coded: func(c Coded) { units = append(units, len(c.Units)) }}
	if err := s.Split(bytes.NewReader(slices.Concat(packets...))); err != nil {
		t.Fatal(err)
	}
	return units
}

func TestAPictureEndsAtItsStuffingOnlyWhileThatHasAlwaysBeenItsEnd(t *testing.T) {
	whole, long := firstSlice+strings.Repeat("x", 400), firstSlice+strings.Repeat("x", 0xff00)
	proven, ones := slices.Repeat([]string{whole}, provenEnds+1), slices.Repeat([]int{1}, provenEnds+1)
	lossy := pesList(t, append(proven, whole, whole, whole)...)
	stated := pesList(t, append(proven, long, "+"+furtherSlice, whole)...)
	pes := packet(stated[len(proven)][:packetBytes]).payload()
	pes[4], pes[5] = 0xff, 0x0d // its length, which astits leaves out
	for name, c := range map[string]struct {
		packets [][]byte
		want    []int
	}{
		"not at first":            {pesList(t, whole, whole), []int{1}},
		"once it is proven":       {pesList(t, proven...), ones},
		"a PES for each slice":    {pesList(t, slices.Repeat([]string{whole, "+" + furtherSlice}, 20)...), slices.Repeat([]int{2}, 19)},
		"a PES that is full":      {stated, append(slices.Clone(ones), 2, 1)},
		"a split of a large one":  {pesList(t, append(proven, whole+"x", "+xxxx"+furtherSlice, whole, whole)...), append(slices.Clone(ones), 2, 1)},
		"a muxer that changes":    {pesList(t, append(proven, "+"+furtherSlice, whole, whole, whole)...), append(slices.Clone(ones), 0, 1)},
		"a whole picture is lost": {slices.Delete(lossy, len(proven), len(proven)+1), append(slices.Clone(ones), 0, 1)},
	} {
		if got := codedOf(t, c.packets); !slices.Equal(got, c.want) {
			t.Errorf("%s: the pictures have %v units, want %v", name, got, c.want)
		}
	}
}

// A picture with no units ends its segment.
func TestAPassedThroughPictureThatIsTheFirstInTwoPESIsWhole(t *testing.T) {
	if knownbug.Fails(t, "N-camera-8", "the pictures have") {
		return
	}
	whole := firstSlice + strings.Repeat("x", 400)
	ones := slices.Repeat([]int{1}, provenEnds)
	got := codedOf(t, pesList(t, append(slices.Repeat([]string{whole}, provenEnds+1), "+"+furtherSlice, whole, whole)...))
	if want := append(ones, 2, 1); !slices.Equal(got, want) {
		t.Errorf("the pictures have %v units, want %v", got, want)
	}
}

func TestLivePicturesGoWholeUnlessAPESIsNotOnePicture(t *testing.T) {
	for want, texts := range map[string][]string{
		"matroska 1 2 3":                      {firstSlice + "<0>", sps + firstSlice + "<1>", firstSlice + "<2>", "+" + furtherSlice + "<3>"},
		"mpegts 1 2":                          {"+" + sps + firstSlice + "<1>", "+" + firstSlice + "<2>"},
		"matroska 1 mpegts (1 again) 1 2 3 4": {sps + firstSlice + "<1>", firstSlice + "<2>", "+" + firstSlice + "<3>", firstSlice + "<4>"},
		"mpegts 1 2 3":                        {sps + firstSlice + "<1>", "+" + firstSlice + "<2>", firstSlice + "<3>"},
		"mpegts 1 2 3 4":                      {sps + "<1>", firstSlice + "<2>", furtherSlice + "<3>", firstSlice + "<4>"},
		"matroska 1 mpegts (1 again) 1 2 3":   {sps + firstSlice + "<1>", "<2>" + firstSlice, firstSlice + "<3>"},
	} {
		var all []*kept
		err := Splitter{Live: true, Open: func(track Track) (io.WriteCloser, error) {
			all = append(all, &kept{Track: track})
			return all[len(all)-1], nil
		}}.Split(bytes.NewReader(slices.Concat(pesList(t, texts...)...)))
		var got []string
		for _, k := range all {
			if got = append(got, k.Format); k.Repeats > 0 {
				got = append(got, fmt.Sprintf("(%d again)", k.Repeats))
			}
			for _, after := range strings.Split(k.String(), "<")[1:] {
				if len(after) > 1 && after[1] == '>' {
					got = append(got, after[:1])
				}
			}
		}
		if strings.Join(got, " ") != want || err != nil {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	}
}
