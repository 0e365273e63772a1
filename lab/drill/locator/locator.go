// Package locator stands in for the Wi-Fi's controller in a drill. It tells the edges where the phones are, as late and as
// roughly as the scenario says, through the interface that a real venue uses.
package locator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Part is all that the locator will come to know.
type Part struct {
	scenario.Locator
	Folder string   // with its keys
	Links  []string // by LinkID
	// Stays is by viewer, and has none for a phone that is never mentioned.
	Stays [][]crowd.Stay
}

// News goes out in batches, so up to batchS later than it is due.
const batchS = 0.02

// Run plays the part in a file until ctx ends. It is ready once an edge knows where everybody starts.
func Run(ctx context.Context, partFile string, line cue.Line) error {
	var part Part
	text, err := os.ReadFile(partFile)
	if err == nil {
		err = json.Unmarshal(text, &part)
	}
	if err != nil {
		return err
	}
	n, err := node.Open(part.Folder, "")
	if err != nil {
		return err
	}
	client, r := locations.NewClient(n), newReporter(part, time.Now())
	if err := tell(ctx, client, r.due(cue.Clock{}, beforeStartS)); err != nil {
		return err
	}
	line.Say(cue.Status{})
	clock, err := line.Await(ctx)
	if err != nil {
		return err
	}
	calls, ctx := errgroup.WithContext(ctx)
	for nowS := batchS; clock.Reach(ctx, nowS); nowS += batchS {
		news := r.due(clock, nowS)
		calls.Go(func() error { return tell(ctx, client, news) })
	}
	return calls.Wait()
}

// tell tries until some edge has answered.
func tell(ctx context.Context, client *locations.Client, news []locations.Station) error {
	for {
		if err := client.Tell(ctx, news); err == nil || errors.Is(err, locations.ErrRefused) || !sleep.For(ctx, plan.Slot) {
			return err
		}
	}
}

const beforeStartS = -1

// reporter decides what is told when.
type reporter struct {
	Part
	began  time.Time // every phone's first stay
	random *rand.Rand
	phones []progress // by viewer
}

type progress struct {
	heard int     // how many of its stays have become known
	told  int     // the last of those in which it was on a radio
	nextS float64 // when that is told again
}

func newReporter(part Part, began time.Time) *reporter {
	return &reporter{part, began, rand.New(rand.NewPCG(0, 0)), make([]progress, len(part.Stays))}
}

// due is the news up to a time. The Wi-Fi does not notice that a phone is between radios, and goes on speaking of its last.
func (r *reporter) due(clock cue.Clock, nowS float64) (news []locations.Station) {
	for viewer, stays := range r.Stays {
		p := &r.phones[viewer]
		for ; p.heard < len(stays) && (p.heard == 0 || stays[p.heard].FromS+r.AfterS <= nowS); p.heard++ {
			if stays[p.heard].InReach() {
				p.told, p.nextS = p.heard, nowS
			}
		}
		if len(stays) == 0 || p.nextS > nowS || !stays[p.told].InReach() {
			continue
		}
		stay := stays[p.told]
		s := locations.Station{
			Address: stay.Address.String(), MAC: fmt.Sprintf("0600.%04x.%04x", viewer>>16, viewer&0xffff), Radio: r.Links[stay.Radio], Since: r.began,
		}
		if p.told > 0 {
			s.Since = clock.At(stay.FromS)
		}
		if p.nextS = math.Inf(1); r.RateEveryS > 0 {
			s.Kbps = plan.Kbps(float64(stay.SoloKbps) * math.Exp(r.RateError*r.random.NormFloat64()))
			if p.nextS = nowS + r.RateEveryS; nowS == beforeStartS {
				p.nextS = r.RateEveryS * r.random.Float64() // the phones did not all come at once
			}
		}
		news = append(news, s)
	}
	return news
}
