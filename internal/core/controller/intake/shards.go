package intake

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/parallel"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Batches are taken in one at a time, and a solve waits for them. Nearly every report is a sealed one that replaces another, which
// changes only that viewer's entry and two counts. So a large batch is cut by viewer, and those are taken in side by side. The rest depend
// on quotas, and follow in turn.

// shardSize is about how many reports a shard has.
const shardSize = 2048

// shard has a batch's reports of some of the viewers.
type shard struct {
	arrivals []arrival
	touched  plan.Kbps // see prefetch
}

type arrival struct {
	report *plan.Report
	via    *Link
	held   *entry
	heard  time.Duration
	// dealt is nil unless it came in a census, which has that gap.
	dealt *proto.Dealt
	gap   int
}

// TakeReports takes in those of an edge's newest batch, after CheckSeals and TakeBatch. It may change their paths.
func (in *Intake) TakeReports(edge plan.EdgeID, all []LinkReports) {
	if e, known := in.edges[edge]; known {
		e.reported = e.Sent
		in.edges[edge] = e
	}
	all = slices.DeleteFunc(slices.Clone(all), func(link LinkReports) bool {
		if link.dealt != nil {
			in.TakeCensus(edge, []LinkReports{link})
		}
		return link.dealt != nil
	})
	count := 0
	for _, link := range all {
		count += len(link.Reports)
	}
	shards := slices.Grow(in.shards[:0], 1+count/shardSize)[:1+count/shardSize]
	in.shards, in.taken = shards, in.taken+count
	for _, link := range all {
		via := in.word(route{link.Link, edge})
		heard := in.heardAt(edge, link.Clock)
		if len(link.Reports) > 0 {
			in.silences.HearLink(heard, link.Link)
		}
		for i := range link.Reports {
			s := &shards[link.Reports[i].Viewer%plan.ViewerID(len(shards))]
			s.arrivals = append(s.arrivals, arrival{report: &link.Reports[i], via: via, heard: heard})
		}
	}
	parallel.Do(len(shards), func(i int) {
		s := &shards[i]
		s.prefetch(in.viewers)
		s.arrivals = slices.DeleteFunc(s.arrivals, func(a arrival) (taken bool) {
			if taken = a.held != nil && !a.held.dealt && sealed(a.held.report) && sealed(*a.report); taken {
				in.takeReport(a)
			}
			return taken
		})
	})
	for i := range shards {
		for _, a := range shards[i].arrivals {
			a.held = in.viewers[a.report.Viewer]
			in.takeReport(a)
		}
		shards[i].arrivals = slices.Delete(shards[i].arrivals, 0, len(shards[i].arrivals))
	}
}

// heardAt is when an edge made the batch that has some reading of its clock.
func (in *Intake) heardAt(edge plan.EdgeID, clock time.Duration) time.Duration {
	return in.edges[edge].Sent - max(0, in.edges[edge].clock-clock)
}

// prefetch finds the entries, and has the processor load them. Most of a report's time goes on those two reads from memory, the second
// of which needs the first. In a loop that does only one of them, those of many reports are under way at once.
func (s *shard) prefetch(viewers map[plan.ViewerID]*entry) {
	for i := range s.arrivals {
		s.arrivals[i].held = viewers[s.arrivals[i].report.Viewer]
	}
	var touched plan.Kbps
	for _, a := range s.arrivals {
		if e := a.held; e != nil {
			touched += plan.Kbps(e.viewer) + plan.Kbps(e.downAt) + e.paths[1].SoloKbps + e.paths[2].SoloKbps
		}
	}
	s.touched = touched
}
