package hls

import (
	"testing"
	"time"
)

func TestParseCMCD(t *testing.T) {
	for text, want := range map[string]CMCD{
		``:                                 {},
		`bl=21300,br=3200,bs,ot=v,tb=6000`: {Buffer: 21300 * time.Millisecond, HasBuffer: true, TopKbps: 6000, Starved: true},
		`bl=0`:                             {HasBuffer: true},
		`bl=(2400;v 2000;a),tb=(4000)`:     {Buffer: 2400 * time.Millisecond, HasBuffer: true, TopKbps: 4000},
		`cid="a\",bl=9000,",bs=?0`:         {},
		`bl=-1,tb=99999999999999999999`:    {},
	} {
		if got := ParseCMCD(text); got != want {
			t.Errorf("%s: got %+v, want %+v", text, got, want)
		}
	}
}

func FuzzParseCMCD(f *testing.F) {
	f.Add(`bl=(2400;v),bs,cid="a\"b",tb=6000`)
	f.Fuzz(func(t *testing.T, text string) {
		if c := ParseCMCD(text); c.Buffer < 0 || c.TopKbps < 0 {
			t.Errorf("got %+v", c)
		}
	})
}
