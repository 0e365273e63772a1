package ingest

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const testWindow = 15

// slowOrigins takes parcels as a Client's origins would.
type slowOrigins struct {
	began time.Time
	// perPart is how long a part takes at some time since then, and refusal is the answer after that.
	perPart func(time.Duration) time.Duration
	refusal func(time.Duration, Parcel) error
	parts   map[int]int           // that it has, by seq
	wholeAt map[int]time.Duration // by seq
	order   []int                 // in which seqs became whole
}

func (o *slowOrigins) put(_ context.Context, p Parcel) error {
	first := p.Sent
	if o.parts[p.Seq] < first {
		first = 0
	}
	deadline := time.Now().Add(callTime)
	for range p.Parts[first:] {
		if time.Sleep(min(o.perPart(time.Since(o.began)), time.Until(deadline))); !time.Now().Before(deadline) {
			return context.DeadlineExceeded
		}
	}
	if o.refusal != nil {
		if err := o.refusal(time.Since(o.began), p); err != nil {
			return err
		}
	}
	if o.parts[p.Seq] = len(p.Parts); len(p.Parts) == media.Parts {
		o.wholeAt[p.Seq], o.order = time.Since(o.began), append(o.order, p.Seq)
	}
	return nil
}

// film posts so many seqs in real time, and returns those that the origins never had whole.
func (o *slowOrigins) film(t *testing.T, seqs int) (lost []int) {
	o.began, o.parts, o.wholeAt = time.Now(), map[int]int{}, map[int]time.Duration{}
	out := NewOutbox(t.Context(), o.put, testWindow)
	for seq := range seqs {
		feed, parts := Feed{Name: "main", Began: time.Now()}, make([]Part, media.Parts)
		for index := range parts {
			time.Sleep(media.PartTime)
			out.Post(Parcel{Feed: feed, Seq: seq, Parts: parts[:index+1], Sent: index})
		}
	}
	out.Close()
	for seq := range seqs {
		if o.wholeAt[seq] == 0 {
			lost = append(lost, seq)
		}
	}
	return lost
}

// between makes a part take so long from 10 s until some time, and 10 ms otherwise.
func between(until, perPart time.Duration) func(time.Duration) time.Duration {
	return func(at time.Duration) time.Duration {
		if at >= 10*time.Second && at < until {
			return min(perPart, until-at)
		}
		return 10 * time.Millisecond
	}
}

func TestFootageOutlastsOriginsThatAreSlowForLessThanTheWindow(t *testing.T) {
	for _, perPart := range []time.Duration{250 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			o := slowOrigins{perPart: between(38*time.Second, perPart)}
			if lost := o.film(t, 30); lost != nil {
				t.Errorf("at %v a part, the seqs %v were lost", perPart, lost)
			}
			for seq := 20; seq < 30; seq++ {
				if late := o.wholeAt[seq] - time.Duration(seq+1)*plan.SegmentTime; late > media.PartTime {
					t.Errorf("at %v a part, seq %d came %v late after the origins had recovered", perPart, seq, late)
				}
			}
		})
	}
}

func TestFansGetTheNewestFootageBeforeHolesAreFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := slowOrigins{perPart: between(0, 0), refusal: func(at time.Duration, _ Parcel) error {
			if at > 4100*time.Millisecond && at < 17*time.Second {
				return Refuse(http.StatusServiceUnavailable, "catching up")
			}
			return nil
		}}
		if o.film(t, 10); !slices.Equal(o.order, []int{0, 1, 6, 7, 2, 3, 4, 5, 8, 9}) {
			t.Errorf("the seqs came in the order %v", o.order)
		}
	})
}

func TestOnlyWhatAWindowCannotHoldIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := slowOrigins{perPart: between(49*time.Second, time.Hour)}
		if lost := o.film(t, 40); !slices.Equal(lost, []int{4, 5, 6, 7}) {
			t.Errorf("the seqs %v were lost", lost)
		}
	})
}

func TestASeqThatIsRefusedForGoodHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusals := 0
		o := slowOrigins{perPart: between(0, 0), refusal: func(_ time.Duration, p Parcel) error {
			if p.Seq != 2 {
				return nil
			}
			refusals++
			return Refuse(http.StatusUnprocessableEntity, "no key frame")
		}}
		if lost := o.film(t, 8); !slices.Equal(lost, []int{2}) || refusals != media.Parts {
			t.Errorf("the seqs %v were lost, after %d refusals", lost, refusals)
		}
	})
}

// The origins are out of reach from 10 s to 21 s, and the feed is withdrawn meanwhile.
func TestFootageThatWaitedWhileTheFeedWasWithdrawnIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gone := false
		o := slowOrigins{perPart: between(21*time.Second, time.Hour), refusal: func(at time.Duration, _ Parcel) error {
			if at < 21*time.Second || gone {
				return nil
			}
			gone = true
			return Refuse(http.StatusGone, "withdrawn")
		}}
		if o.film(t, 13); !slices.Equal(o.order, []int{0, 1, 2, 3, 11, 12}) || len(o.parts) != 7 {
			t.Errorf("the origins have the seqs %v, and the parts %v", o.order, o.parts)
		}
	})
}

// An origin refuses a new take whose first picture may be from before a withdrawal. It must be asked about the holes too.
func TestATakeIsAsOldAsTheOldestFootageThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o slowOrigins
		o = slowOrigins{perPart: between(0, 0), refusal: func(at time.Duration, p Parcel) error {
			if at < 15*time.Second {
				return context.DeadlineExceeded
			} else if len(o.parts) == 0 && (p.Seq != 5 || !p.Feed.Began.Equal(o.began)) {
				t.Errorf("the take begins with seq %d, and is said to have begun at %v", p.Seq, p.Feed.Began.Sub(o.began))
			}
			return nil
		}}
		if lost := o.film(t, 10); lost != nil {
			t.Errorf("the seqs %v were lost", lost)
		}
	})
}
