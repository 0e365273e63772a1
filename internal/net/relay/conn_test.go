package relay

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	core "github.com/kestrel-fabric/kestrel/internal/core/relay"
)

// These connections have no writer, as if the node at the far end never read.

func TestANodeThatDoesNotReadHoldsOnlySoMuchVideo(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	c, part := &Conn{end: end}, &media.Part{Video: make([]byte, 3<<20)}
	for range 1024 {
		c.Supply(part)
	}
	if held := c.parts.Len() * len(part.Video); ctx.Err() == nil || held == 0 || held > maxQueuedBytes+len(part.Video) {
		t.Errorf("with %d bytes held, its connection has the error %v", held, ctx.Err())
	}
}

func TestANodeThatDoesNotReadItsNewsIsDropped(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	c, d := &Conn{end: end}, media.Description{Renditions: []media.Rendition{{Init: make([]byte, proto.MaxInitBytes)}}}
	for range 2 * maxNewsBytes / proto.MaxInitBytes {
		c.Describe(d, false)
	}
	if !c.Busy() || ctx.Err() == nil || len(c.frames) > maxNewsBytes+2*proto.MaxInitBytes {
		t.Errorf("with %d bytes queued, its connection has the error %v", len(c.frames), ctx.Err())
	}
}

func TestLiveVideoAndFirstPartsPassAReplay(t *testing.T) {
	c, video := &Conn{}, make([]byte, core.BatchBytes)
	for _, segment := range []struct {
		feed   string
		length int
	}{{"goal", 15}, {"save", 15}, {"main", 0}} {
		for d, index := media.NewDescriber(media.Header{Ref: media.Ref{Feed: segment.feed}, Length: segment.length}), 0; index < 2; index++ {
			c.Supply(&media.Part{Header: d.Next(video), Video: video})
		}
	}
	var order []string
	for parts := c.next().parts; len(parts) > 0; parts = c.next().parts {
		order = append(order, fmt.Sprint(parts[0].Ref.Feed, parts[0].Index))
	}
	if got := fmt.Sprint(order); got != "[main0 main1 goal0 save0 goal1 save1]" {
		t.Errorf("they leave as %s", got)
	}
}

func TestNewsThatWaitedInASocketKeepsItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		zero := time.Now()
		news := News{zero: zero.Add(30 * time.Millisecond), set: zero}
		time.Sleep(time.Second + time.Millisecond)
		news.date(time.Second)
		time.Sleep(6 * time.Second) // a pause of 5 s
		if off := news.date(2*time.Second).Sub(zero) - 2*time.Second; off < 0 || off > 3*time.Millisecond {
			t.Errorf("it is dated %v off", off)
		}
	})
}
