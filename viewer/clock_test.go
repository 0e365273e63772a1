package viewer

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Promise 4. The device sleeps with one grant in hand, and the next in its socket.
func TestAGrantAgesWhileThePhoneSleeps(t *testing.T) {
	for _, sleep := range []time.Duration{0, plan.GrantLife, 8 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			v, err := Open(Config{Ticket: "any", ManifestKeys: []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, OnPart: func(*Part) {}})
			must(t, err)
			defer v.Close()
			var slept, born time.Duration
			receive := func(m proto.Message) {
				v.do(func(now time.Duration) { v.phone.Receive(now, phone.Route{}, m) })
			}
			grant := func(slot uint64) {
				receive(&proto.Status{Planned: true, Granted: proto.Granted{Plan: plan.ID{Epoch: 1, Slot: slot}, Born: born, Grant: plan.Grant{Rung: 1}}})
			}
			v.Watch("main")
			v.do(func(now time.Duration) {
				v.clock.suspended, v.clock.counted, born = func() time.Duration { return slept }, 0, now
				v.phone.Move(now, []phone.Reach{{Link: 0}}) // with no route, so nothing is dialled
			})
			receive(&proto.Welcome{Version: proto.PhoneVersion, Ladder: plan.Ladder{800, 1400}})
			grant(1)
			slept = sleep
			grant(2)
			if status := v.Status(); (status.Grant.Rung == 1) != (sleep == 0) {
				t.Errorf("after a sleep of %v it holds %+v of the plan %v", sleep, status.Grant, status.Plan)
			}
		})
	}
}

func TestThePhonesTimesAreStillTheAppsAfterASleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clock{zero: time.Now(), suspended: func() time.Duration { return time.Hour }}
		time.Sleep(time.Second)
		if first, second := c.now(), c.now(); first != time.Hour+time.Second || second != first || !c.zero.Add(first).Equal(time.Now()) {
			t.Errorf("it read %v and %v, from %v", first, second, c.zero)
		}
	})
}

// Promise 4. Checking a frame takes time, and the process may be kept from running meanwhile.
func TestAPhoneThatIsHeldUpByAnInputChoosesByTheTimeAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, err := Open(Config{Ticket: "any", ManifestKeys: []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, OnPart: func(*Part) {}})
		must(t, err)
		defer v.Close()
		var heldUp time.Duration
		v.do(func(now time.Duration) {
			v.clock.suspended, v.clock.counted = func() time.Duration { return heldUp }, 0
			v.phone.Move(now, []phone.Reach{{Link: 0, SignalKbps: 100_000}}) // with no route, so nothing is dialled
		})
		v.do(func(now time.Duration) {
			v.phone.Receive(now, phone.Route{}, &proto.Welcome{Version: proto.PhoneVersion, Ladder: plan.Ladder{800, 1400}})
			grant := plan.Grant{Rung: 1, Split: []plan.Share{{Kbps: 1400}}}
			v.phone.Receive(now, phone.Route{}, &proto.Status{
				Planned: true, PathKbps: 100_000, Ceiling: proto.NoCeiling, Granted: proto.Granted{Plan: plan.ID{Epoch: 1, Slot: 1}, Born: now, Grant: grant},
			})
		})
		v.do(func(now time.Duration) {
			v.phone.Watch(now, "main")
			heldUp = plan.GrantLife
		})
		v.do(func(now time.Duration) {
			for _, w := range v.phone.Greeting(now, phone.Route{})[1].(*proto.Subscription).Wishes {
				if w.Rung > 0 {
					t.Errorf("it has asked for rung %d", w.Rung)
				}
			}
		})
	})
}
