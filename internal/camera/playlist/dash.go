package playlist

import (
	"cmp"
	"context"
	"encoding/xml"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// ffmpeg cannot be told where to begin DASH. But a timeline gives the stamp at which its newest segment ends, and that was filmed when the
// segment appeared. So every picture's stamp tells when it was filmed, and those that are too old are left out.
// A manifest with no timeline counts segments by its server's clock, which may be any other than ours. Its lag is not known.

type dashLevel struct {
	Content  string `xml:"contentType,attr"`
	Mime     string `xml:"mimeType,attr"`
	Template struct {
		Timescale float64 `xml:"timescale,attr"`
		Segments  []struct {
			Start   *float64 `xml:"t,attr"`
			Length  float64  `xml:"d,attr"`
			Repeats float64  `xml:"r,attr"`
		} `xml:"SegmentTimeline>S"`
	} `xml:"SegmentTemplate"`
	Representations []dashLevel `xml:"Representation"`
}

// readTimeline takes in that of the pictures, if the manifest has one period and they have one.
func (l *listing) readTimeline(text string) {
	var manifest struct {
		Periods []struct {
			Sets []dashLevel `xml:"AdaptationSet"`
		} `xml:"Period"`
	}
	if xml.Unmarshal([]byte(text), &manifest) != nil || len(manifest.Periods) != 1 {
		return
	}
	for _, set := range manifest.Periods[0].Sets {
		first := append(set.Representations, dashLevel{})[0]
		if !strings.HasPrefix(cmp.Or(set.Content, set.Mime, first.Mime), "video") {
			continue
		}
		segments, tick := first.Template.Segments, float64(time.Second)/cmp.Or(first.Template.Timescale, set.Template.Timescale, 1)
		if segments == nil {
			segments = set.Template.Segments
		}
		for _, s := range segments {
			if s.Repeats < 0 { // it repeats by the clock
				l.tail, l.newest = "", 0
				return
			} else if s.Start != nil {
				l.edge = time.Duration(*s.Start * tick)
			}
			length := time.Duration(s.Length * (s.Repeats + 1) * tick)
			l.edge, l.newest = l.edge+length, time.Duration(s.Length*tick)
			l.target = max(l.target, l.newest.Round(time.Second), time.Second)
		}
		return
	}
}

func (f *Follower) startByStamps() Start {
	start, l := Start{Live: true, Stamped: true}, f.last
	if l.newest > 0 {
		start.Lag = lagSegments * l.target
		// Only the newest segment is known to have been filmed just now. A break may lie before it.
		start.From, start.Due = l.edge-l.newest, f.grew.Add(start.Lag-l.newest)
	}
	return start
}

// WatchStamps is Watch for a Start that is Stamped. It tells whether the lag is in doubt.
func (f *Follower) WatchStamps(ctx context.Context, start Start, tell func(doubted bool)) error {
	f.offs, f.drift = nil, 0
	for zero := f.grew.Add(-f.last.edge); sleep.For(ctx, lookEvery); {
		edge := f.last.edge
		if grown, _, err := f.look(ctx); err != nil || !grown || f.last.edge == edge {
			continue
		}
		off := f.grew.Sub(zero.Add(f.last.edge))
		if off.Abs() > start.Lag-f.last.target {
			sleep.For(ctx, time.Until(zero.Add(edge+start.Lag)))
			return ErrBreak
		}
		tell(f.judge(off, (f.last.edge - edge).Abs()))
	}
	return context.Cause(ctx)
}
