package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// lossShownFor is how long lost footage stays in the verdict. The camera's own line keeps it for as long as its encoder runs.
const lossShownFor = 5 * time.Minute

// windowSkew allows for the origins' windows passing a seq, and their answers coming, at slightly different times.
const windowSkew = plan.SegmentTime / 2

// camerasOf lists the cameras of the venue file and any others that the origins hold, each by its newest video on any origin.
func camerasOf(v *venue.Venue, lists [][]ingest.Status) []operator.Camera {
	takes := slices.DeleteFunc(slices.Concat(lists...), func(s ingest.Status) bool { return s.Length > 0 })
	current := map[string][]ingest.Status{} // by camera: each origin's view of the take that it gives to fans
	for i, s := range takes {
		if takes[i].Name = media.ParseID(s.Name).Feed; takes[i].Name == s.Name {
			current[s.Name] = append(current[s.Name], s)
		}
	}
	for _, f := range v.Feeds {
		takes = append(takes, ingest.Status{Name: f.Name, Title: f.Title})
	}
	slices.SortStableFunc(takes, func(a, b ingest.Status) int { return cmp.Or(v.CompareCameras(a.Name, b.Name), ingest.BySilence(a, b)) })
	cameras := []operator.Camera{}
	for _, s := range slices.CompactFunc(takes, func(a, b ingest.Status) bool { return a.Name == b.Name }) {
		camera := operator.Camera{Name: s.Name, Title: s.Title, OnAir: s.OnAir, CaptureTimes: s.CaptureTimes}
		camera.BlackedOut = slices.ContainsFunc(current[s.Name], func(s ingest.Status) bool { return s.BlackedOutFrom != nil })
		judgeFootage(&camera, current[s.Name])
		camera.State = stateOf(camera, s.SilentMs)
		if f, _ := v.Feed(s.Name); len(f.StandbySources) > 0 {
			camera.Standby = new(slices.ContainsFunc(current[s.Name], func(s ingest.Status) bool { return s.Standby }))
			camera.State += map[bool]string{true: ", standby ready", false: ", no standby ready"}[*camera.Standby]
		}
		cameras = append(cameras, camera)
	}
	return cameras
}

// judgeFootage finds a fault only where every origin has it, since fans and cuts use whichever has the video.
func judgeFootage(camera *operator.Camera, views []ingest.Status) {
	if len(views) == 0 {
		return
	}
	newest := slices.MinFunc(views, ingest.BySilence)
	views = slices.DeleteFunc(views, func(s ingest.Status) bool { return s.FullName != newest.FullName })
	slow, held := newest.SlowPercent, map[int]bool{}
	for _, s := range views {
		if s.OnAir && s.SlowPercent == 0 {
			slow = 0
		}
		if s.OnAir {
			camera.Signal = cmp.Or(camera.Signal, s.Signal)
		}
		for _, seq := range s.Seqs {
			held[seq] = true
		}
	}
	if camera.OnAir {
		camera.SlowPercent = slow
	}
	lost := leastLost(slices.DeleteFunc(views, func(s ingest.Status) bool { return s.OnAir != newest.OnAir }))
	camera.LostMs, camera.LostLately = lost.LostMs, lost.LostMs > 0 && lost.LostAgoMs < lossShownFor.Milliseconds()
	if n := len(newest.Seqs); n > 0 {
		first, last := newest.Seqs[0], newest.Seqs[n-1]
		missing := last + 1 - first
		for seq := range held {
			if first <= seq && seq <= last {
				missing--
			}
		}
		camera.MissingMs = int64(missing) * plan.SegmentTime.Milliseconds()
	}
}

// leastLost is the view with the least loss, but for origins that began to count too late to have seen the greatest, as after a restart.
func leastLost(views []ingest.Status) ingest.Status {
	most := slices.MaxFunc(views, func(a, b ingest.Status) int { return cmp.Compare(a.LostMs, b.LostMs) })
	least := most
	for _, s := range views {
		if s.LostMs < least.LostMs && s.CountedMs > most.LostAgoMs+windowSkew.Milliseconds() {
			least = s
		}
	}
	return least
}

func stateOf(camera operator.Camera, silentMs int64) string {
	state := "off the air"
	switch {
	case camera.SlowPercent > 0:
		state = fmt.Sprintf("falling behind real time, at %d%% speed", camera.SlowPercent)
	case camera.OnAir:
		state = "on the air"
	case silentMs > 0:
		state += fmt.Sprint(" for ", time.Duration(silentMs/1000)*time.Second)
	}
	if camera.BlackedOut {
		state += "; blacked out"
	}
	if camera.MissingMs > 0 {
		state += fmt.Sprintf("; %d s of footage has not arrived", camera.MissingMs/1000)
	}
	if camera.LostMs > 0 {
		state += fmt.Sprintf("; %d s of footage was lost", camera.LostMs/1000)
	}
	return state
}
