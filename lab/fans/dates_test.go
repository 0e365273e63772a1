package fans

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// A real camera comes on the air again and again, and its first seconds are cut at once. While the cut waits, an origin or the encoder fails.
func TestNightFinalDates(t *testing.T) {
	nightly(t)
	n, rng := &night{fansHall: fansOpen(t, fansSetup{links: 1, ladder: plan.Ladder{100, 180}, realVideo: true})}, rand.New(rand.NewPCG(*seed, 123))
	n.film("main")
	address, key := strings.TrimPrefix(freeport.Address(t), "127.0.0.1"), n.keysOf(node.EncoderFolder).CameraKey()
	n.launch("encoder", n.bin, "camera", "--dir", n.path(node.EncoderFolder), "real", "--source", "rtmp://0.0.0.0"+address)
	camera := func() (c ingest.Camera) {
		for _, c = range n.askOrigin(0, "/v1/cameras") {
			if c.Name == "real" {
				return c
			}
		}
		return ingest.Camera{}
	}
	n.work.Go(n.watchListedDates)
	n.wait(4)
	for i, fault := range [][2]string{{}, {"kill", "o0"}, {"pause", "o1"}, {"cut", "o0"}, {"empty", "o1"}, {"pause", "encoder"}} {
		name, before := fmt.Sprint("play-", i), camera().FinalAt
		n.launch(name, "sh", "-c", "while :; do ffmpeg -nostdin -v error -re -f lavfi -i testsrc=s=160x90:r=30 -f lavfi -i sine -pix_fmt yuv420p "+
			"-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a aac -f flv rtmp://127.0.0.1"+address+"/live/"+key+"; sleep 0.5; done")
		n.within(15, "P67", "the camera is on the air", func() bool { return camera().FinalAt > before })
		guess := camera().Dates
		n.wait(2 + 2*rng.Float64())
		from, lead := n.now(), []string{"real", "main"}[i%2]
		to := media.InstantOf(time.Now()).Add(-time.Second)
		var replay ingest.Replay
		together(func() { n.wait(rng.Float64()); n.fail(fault[0], cmp.Or(fault[1], "nothing"), 12) }, func() {
			err := n.operate(func(c *ingest.Client) (err error) {
				replay, err = c.Cut(n.ctx, ingest.Cut{Name: name, Feed: lead, From: to.Add(-time.Second), To: to})
				return err
			})
			// An origin that has stopped answering is waited for too, as in any cut.
			if n.note("after %.2f s: %+v, %v", n.now()-from, replay, err); err != nil || len(replay.Angles) != 1 || n.now() > from+11.5 {
				n.breach("P123", "amid %v, a cut at %.2f s gave %+v and %v at %.2f s", fault, from, replay, err, n.now())
			}
		})
		n.until(from + 15)
		n.judgeDates(name, guess[len(guess)-1], camera().Dates)
		_ = syscall.Kill(-n.Pid(name), syscall.SIGKILL)
		n.wait(3)
	}
	n.verdict()
}

// judgeDates wants a replay's angle of the real camera to have the date that this camera has ended up with.
func (n *night) judgeDates(replay string, guess media.Date, final media.Dates) {
	feeds, err := n.feeds(n.web(nil), "L0")
	rig.Must(n.t, err)
	want := final[slices.IndexFunc(final, func(d media.Date) bool { return d.Seq == guess.Seq })].Filmed
	for _, group := range anglesOf(feeds)[1:] {
		if group[0].name != replay {
			continue
		}
		a := group[max(0, slices.IndexFunc(group, func(a angle) bool { return media.ParseID(a.name).Feed == replay+".real" }))]
		off := a.dates[0].Filmed.Sub(want)
		off -= off.Round(plan.SegmentTime) // it may begin a seq later
		if n.note("the camera's date moved by %v, and that of %s is %v off", want.Sub(guess.Filmed), a.name, off); off.Abs() > 20*time.Millisecond {
			n.breach("P123", "%s is dated %v, and its camera %v", a.name, a.dates, final)
		}
		return
	}
	n.breach("P123", "%s is not listed", replay)
}

// watchListedDates reads a link's list all night. A date that it has once listed as final must never move.
func (n *night) watchListedDates() {
	type dated struct {
		media.ID
		seq int
	}
	web, listed, provisional := n.web(nil), map[dated]media.Instant{}, 0
	for n.wait(0.1) {
		feeds, _ := n.feeds(web, "L0")
		for _, f := range feeds {
			if len(f.Provisional) > 0 {
				provisional++
			}
			for _, d := range f.Dates {
				key := dated{media.ID{Feed: f.Name, Take: f.Take}, d.Seq}
				if before, known := listed[key]; known && before != d.Filmed || len(f.Provisional) > 0 {
					n.breach("P139", "at %.2f s the listed date of %v moved by %v, beside the provisional %v", n.now(), key, d.Filmed.Sub(before), f.Provisional)
				}
				listed[key] = d.Filmed
			}
		}
	}
	n.note("%d final dates were listed, and %d lists had a provisional one", len(listed), provisional)
}
