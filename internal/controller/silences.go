package controller

import (
	"context"
	"net/url"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Fans who are cut off send nothing, so a controller that has been away can learn of them only from the others.

const silencesPath = "/kestrel/silences"

func (c *Controller) tellSilences(_ context.Context, query url.Values) (silence.Facts, error) {
	within, err := time.ParseDuration(query.Get("within"))
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.intake.TellSilences(c.now(), within), err
}

// mergeSilences asks each other controller, once a second, for what has changed since its last answer.
func (c *Controller) mergeSilences(ctx context.Context) {
	const answerTime = 3 * time.Second // a later answer could not be dated
	answered := map[string]time.Time{} // is guarded by mu
	for ok := true; ok; ok = sleep.For(ctx, time.Second) {
		var asking sync.WaitGroup
		for _, name := range c.peers.Names() {
			if name == c.node.Name {
				continue
			}
			asking.Go(func() {
				c.mu.Lock()
				asked, within := c.now(), min(time.Since(answered[name]), silence.KeptFor)+answerTime
				c.mu.Unlock()
				facts, err := peer.AskLarge[silence.Facts](ctx, c.peers, name, silencesPath+"?within="+within.String(), time.Second)
				c.mu.Lock()
				defer c.mu.Unlock()
				if now := c.now(); err == nil && now-asked < answerTime {
					c.intake.MergeSilences(now, asked, facts, c.venue().Quota)
					answered[name] = c.started.Add(asked)
				}
			})
		}
		asking.Wait()
	}
}
