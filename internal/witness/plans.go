package witness

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// A witness keeps the name of the newest plan, so that it can show a controller's restored machine to be old (package rejoin).

const (
	// planQuery marks a call that is about plans, and not records.
	planQuery = "plan"
	// maxPlanBytes holds a signedPlan many times over.
	maxPlanBytes = 16 << 10
)

// signedPlan is a controller's word that the store has acknowledged a plan. The zero one is none.
type signedPlan struct {
	ID        plan.ID `json:"id"`
	Signature []byte  `json:"signature"`
}

// planCall asks for the newest plan, and may first tell of one.
type planCall struct {
	Keep signedPlan `json:"keep,omitzero"`
	// Untrusted is one that Keep replaces even if it is newer, since it was signed under roots that have been dropped.
	Untrusted plan.ID `json:"untrusted,omitzero"`
}

// planKeeper answers a planCall with the newest signedPlan on its disk.
type planKeeper struct {
	disk   *disk
	synced atomic.Pointer[signedPlan] // nil until the disk has been read
}

func (w *Witness) servePlan(answer http.ResponseWriter, r *http.Request) {
	var call planCall
	if err := json.NewDecoder(http.MaxBytesReader(answer, r.Body, maxPlanBytes)).Decode(&call); err != nil {
		http.Error(answer, err.Error(), http.StatusBadRequest)
	} else if err := w.plans.take(r.Context(), call); err != nil {
		w.trouble.Store(&err) // the copies are on the same disk, so the next call tries them
		http.Error(answer, err.Error(), http.StatusInsufficientStorage)
	} else {
		_ = json.NewEncoder(answer).Encode(w.plans.synced.Load()) // it fails only if the caller has gone
	}
}

func (k *planKeeper) take(ctx context.Context, call planCall) error {
	tells := call.Keep.ID != plan.ID{}
	if !tells && k.synced.Load() != nil {
		return nil
	}
	done, err := k.disk.use(ctx)
	if err != nil {
		return err
	}
	defer done()
	if k.synced.Load() == nil {
		text, err := k.disk.read()
		if err != nil {
			return err
		}
		var found signedPlan
		_ = json.Unmarshal(text, &found) // it is whole, or there is none
		k.synced.Store(&found)
	}
	if held := k.synced.Load().ID; !tells || !held.Before(call.Keep.ID) && held != call.Untrusted {
		return nil
	}
	text, _ := json.Marshal(call.Keep) // integers and bytes
	if err := k.disk.write(text); err != nil {
		return err
	}
	k.synced.Store(&call.Keep)
	return nil
}

// KeepPlan returns once a write quorum has synced a plan's name or a newer one, or all have answered, or ctx has ended. The other calls run on.
// It waits for no quorum that needs every witness, or each plan would be late while one hangs.
// It gives the newest that any witness has named so far, so one that always answers last is heard a plan later.
func (p *Panel) KeepPlan(ctx context.Context, id plan.ID, signature string) (newest plan.ID) {
	remotes := p.current()
	_, lacking := register.Quorums(len(remotes))
	lacking = min(lacking, len(remotes)-1)
	p.askPlans(ctx, remotes, signedPlan{id, []byte(signature)}, func(string, plan.ID) bool {
		lacking--
		return lacking > 0
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range remotes {
		if newest.Before(r.named) {
			newest = r.named
		}
	}
	return newest
}

// HasPlan tells whether a write quorum is known to have synced a plan's name or a newer one. No restored machine can then lose that plan.
func (p *Panel) HasPlan(id plan.ID) bool {
	remotes := p.current()
	machines := p.machines(remotes)
	p.mu.Lock()
	defer p.mu.Unlock()
	return machines.Write(func(witness int) bool { return !remotes[witness].named.Before(id) })
}

// NewestPlans has the plan of each witness that names one before ctx ends, by the name of its node.
func (p *Panel) NewestPlans(ctx context.Context) map[string]plan.ID {
	all := map[string]plan.ID{}
	p.askPlans(ctx, p.current(), signedPlan{}, func(node string, kept plan.ID) bool {
		all[node] = kept
		return true
	})
	return all
}

// askPlans gives more each genuine answer, for as long as that wants more.
func (p *Panel) askPlans(ctx context.Context, remotes []*remote, keep signedPlan, more func(node string, kept plan.ID) bool) {
	type answer struct {
		node string
		kept plan.ID
	}
	answers := make(chan answer, len(remotes))
	for _, r := range remotes {
		go func() { answers <- answer{r.Node, p.askPlan(context.WithoutCancel(ctx), r, keep)} }()
	}
	for range remotes {
		select {
		case <-ctx.Done():
			return
		case a := <-answers:
			if a.kept != (plan.ID{}) && !a.kept.Before(keep.ID) && !more(a.node, a.kept) {
				return
			}
		}
	}
}

// askPlan is zero if the call fails, or the witness has no plan that a controller has signed.
func (p *Panel) askPlan(ctx context.Context, r *remote, keep signedPlan) plan.ID {
	p.mu.Lock()
	body, _ := json.Marshal(planCall{keep, r.untrusted}) // integers and bytes
	p.mu.Unlock()
	var kept signedPlan
	if answer, err := r.post(ctx, planQuery, body); err != nil || answer.Decode(&kept) != nil {
		return plan.ID{}
	}
	genuine := kept.ID == keep.ID || p.node.Keys.CheckPlan(kept.ID, string(kept.Signature))
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.named = kept.ID; !genuine {
		r.named, r.untrusted = plan.ID{}, kept.ID
	}
	return r.named
}
