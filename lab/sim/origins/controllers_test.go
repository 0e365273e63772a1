package origins

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/originlog"
)

func TestConfirmedWithdrawalsHoldWithControllersInAnyOrder(t *testing.T) {
	simulate(t, mode{withControllers: true}, (*count+2)/3)
}

// controller does for a keeper what package logkeeper does. A call and its answer each take a few steps, and either may be lost.
type controller struct {
	*world
	name                 string
	disk                 []originlog.Entry
	downUntil, fullUntil time.Time
	keeper               *originlog.Keeper // nil while it is down
	calls                []*logCall        // by origin
}

type logCall struct {
	session originlog.Session
	request *originlog.Request
	reply   *originlog.Reply
}

func (w *world) addControllers() {
	for i := range 3 {
		w.controllers = append(w.controllers, &controller{world: w, name: fmt.Sprint("c", i)})
	}
	for _, o := range w.origins {
		o.disk = markedNew()
		o.backup = o.disk.clone()
	}
}

// markedNew is a disk as `kestrel init` leaves it.
func markedNew() disk {
	d := newDisk()
	d.markedNew = true
	return d
}

func (c *controller) stop(downFor time.Duration) {
	c.tell("%s stops for %v", c.name, downFor)
	c.keeper, c.downUntil = nil, c.now.Add(downFor)
}

func (c *controller) counts() bool {
	return c.keeper != nil && slices.Contains(c.disk, originlog.FoundingOf(c.name))
}

func (c *controller) step() {
	if c.keeper == nil && c.now.After(c.downUntil) {
		c.keeper, c.calls = originlog.NewKeeper(c.name, c.disk), nil
		for range c.origins {
			c.calls = append(c.calls, &logCall{})
		}
	}
	for i, o := range c.origins {
		if c.keeper != nil && c.chance(0.9) {
			c.carry(c.calls[i], o)
		}
	}
}

func (c *controller) carry(call *logCall, o *origin) {
	switch {
	case call.request == nil:
		call.request = new(c.keeper.Request(&call.session))
	case c.chance(0.02), call.reply == nil && o.catalog == nil:
		call.request, call.reply = nil, nil
	case call.reply == nil:
		o.catalog.Logged(c.now, c.name, *call.request)
		reply, _ := o.catalog.LogReply(c.now, *call.request)
		call.reply = &reply
	default:
		c.keeper.Replied(&call.session, *call.reply)
		if all := c.keeper.ToSave(*call.reply); all == nil || c.now.After(c.fullUntil) {
			if c.keeper.Saved(&call.session, *call.reply, all); all != nil {
				c.disk = all
			}
		}
		call.request, call.reply = new(c.keeper.Request(&call.session)), nil
	}
}

// strikeController loses a disk only while the other two are sound, which is as much as a majority can cover.
func (w *world) strikeController() {
	c, lasts := pick(w, w.controllers), w.between(0, 25*time.Second)
	switch w.random.IntN(4) {
	case 0, 1:
		c.stop(lasts)
	case 2:
		w.tell("%s's disk is full for %v", c.name, lasts)
		c.fullUntil = w.now.Add(lasts)
	case 3:
		if !slices.ContainsFunc(w.controllers, func(other *controller) bool {
			return other != c && (!other.counts() || !slices.Contains(other.disk, originlog.FoundingOf(c.name)))
		}) {
			c.stop(lasts)
			w.tell("%s loses its disk", c.name)
			c.disk = nil
		}
	}
}

// awaitConfirmation follows a withdrawal that an origin has saved.
func (o *origin) awaitConfirmation(takes []media.ID) {
	life := o.catalog
	o.later = append(o.later, func() bool {
		if o.catalog != life || !life.Confirmed(takes) {
			return o.catalog != life
		}
		for _, id := range takes {
			if o.judge.confirmedAt[id].IsZero() {
				o.tell("%s: the withdrawal of %v is confirmed", o.name, id)
				o.judge.confirmedAt[id] = o.now
			}
		}
		return true
	})
}

// given is told of each replay that an origin describes to a link as kept. It needs no node to have known of a confirmed withdrawal. The
// only excuse is that the origin has gone by all the others, while there was no majority.
func (j *judge) given(o *origin, id media.ID) {
	at := j.confirmedAt[id]
	if at.IsZero() || !at.Before(o.started) || j.replays[id] == nil || !j.replays[id].madeAt.Before(at) {
		return
	}
	if j.noMajorityAt.Before(o.started) || o.alone() {
		j.breach("withdrawn, and back: %s offers %v, whose withdrawal was confirmed before it started", o.name, id)
	}
}

// held is told of a short name that was taken, and removed nothing. That is right only while its origin may lack a majority.
func (j *judge) held(o *origin, name string) {
	j.watchControllers()
	j.onlyHeld[name] = true
	if calm := min(j.now.Sub(j.noMajorityAt), j.now.Sub(j.leaptAt), j.now.Sub(o.started)); !j.withControllers || calm > 3*time.Second {
		j.breach("stuck: %s has only held %s, with a majority at hand", o.name, name)
	} else if len(o.catalog.HeldAs(name)) == 0 {
		j.breach("withdrawn, and back: %s has neither removed nor held %s", o.name, name)
	}
}

func (j *judge) watchControllers() {
	if j.now.Sub(j.watchedAt) > time.Second {
		j.leaptAt = j.now
	}
	j.watchedAt = j.now
	if 2*len(slices.DeleteFunc(slices.Clone(j.controllers), func(c *controller) bool { return !c.counts() })) <= len(j.controllers) {
		j.noMajorityAt = j.now
	}
}

// cutPower restarts every node, and the links with empty disks. Those that are named stay off for a minute.
func (w *world) cutPower(off ...string) {
	w.tell("the power fails, and %v stay off", off)
	downFor := func(name string) time.Duration {
		if slices.Contains(off, name) {
			return time.Minute
		}
		return w.between(0, 2*time.Second)
	}
	for _, o := range w.origins {
		o.crash(downFor(o.name))
	}
	for _, c := range w.controllers {
		c.stop(downFor(c.name))
	}
	for _, k := range w.links {
		k.withdrawn = nil
		k.start()
	}
}

func (w *world) allOriginsBut(o *origin) (names []string) {
	for _, p := range o.peers {
		names = append(names, p.name)
	}
	return names
}

// withdrawUnheard has a server miss a withdrawal, and come back when the one that took it has gone. The third may have a full disk, so that
// nothing is confirmed, or may lose its disk afterwards.
func (w *world) withdrawUnheard() {
	o, id := pick(w, w.origins), media.ID{Feed: w.name(1), Take: w.newTake()}
	kept := media.ID{Feed: w.name(1), Take: w.newTake()}
	w.judge.must(w.addReplay(o, id))
	w.judge.must(w.addReplay(o, kept))
	w.wait(5 * time.Second)
	third, fault := w.controllers[2], w.random.IntN(3)
	if fault == 1 {
		third.fullUntil = w.now.Add(time.Minute)
	}
	w.cutPower(append(w.allOriginsBut(o), "c1")...)
	if w.wait(6 * time.Second); w.judge.broken != nil {
		return
	}
	w.judge.must(o.withdraw(id))
	w.wait(4 * time.Second)
	if _, err := o.catalog.Description(kept); err == nil && w.judge.confirmedAt[id].IsZero() != (fault == 1) {
		w.judge.breach("stuck, or confirmed by too few: the withdrawal of %v, after fault %d", id, fault)
	}
	if fault == 2 {
		third.disk = nil
	}
	late := pick(w, o.peers)
	w.cutPower(append(w.allOriginsBut(late), "c0")...)
	if w.wait(8 * time.Second); w.judge.broken != nil {
		return
	}
	if _, err := late.catalog.Description(kept); err == nil && fault != 2 && w.links[0].directory.Take(kept) == nil {
		w.judge.breach("hidden: %v, with one server down", kept)
	}
}

// nameTwice has two origins give one name to two replays, which no link that runs has both heard of. The controllers may be away when
// the short name is withdrawn.
func (w *world) nameTwice() {
	first, name := pick(w, w.origins), w.name(1)
	second := pick(w, first.peers)
	var made []media.ID
	for _, o := range []*origin{first, second} {
		w.cutPower(append(w.allOriginsBut(o), pick(w, w.controllers).name)...)
		w.wait(6 * time.Second)
		made = append(made, media.ID{Feed: name, Take: w.newTake()})
		if w.judge.broken != nil || o.put(made[len(made)-1], 1, 0, "") != nil { // the storm has left too many uploads
			return
		}
		w.wait(4 * time.Second)
	}
	if w.chance(0.5) {
		w.cutPower(append(w.allOriginsBut(second), "c0", "c1", "c2")...)
		w.wait(6 * time.Second)
	}
	removed, err := second.catalog.Withdraw(w.now, media.ID{Feed: name})
	if w.tell("%s: withdraw %s: %v, %v", second.name, name, removed, err); len(removed) > 0 {
		w.judge.breach("lost: the short name has deleted %v, though it may have meant %v", removed, made[0])
	}
}

// withdrawTwiceApart has a camera withdrawn on each side of a partition, by clocks that disagree. A take begins between the two.
func (w *world) withdrawTwiceApart() {
	first, feed := pick(w, w.origins), "roof"
	second := pick(w, first.peers)
	var between media.ID
	for _, o := range []*origin{first, second} {
		w.cutPower(append(w.allOriginsBut(o), "c0", "c1", "c2")...)
		w.wait(5 * time.Second)
		o.wall = w.between(-time.Hour, time.Hour)
		w.judge.must(o.put(media.ID{Feed: feed, Take: w.newTake()}, 0, 0, ""))
		_, err := o.catalog.WithdrawLive(w.now, media.ID{Feed: feed}, media.Take(w.now.Add(o.wall).UnixMilli()))
		if w.judge.must(err); o == first {
			between = media.ID{Feed: feed, Take: w.newTake()}
			w.judge.must(o.put(between, 0, 0, ""))
		}
		w.wait(3 * time.Second)
	}
	w.cutPower()
	w.wait(6 * time.Second)
	if o := pick(w, w.origins); o.put(between, 0, 1, "") == nil {
		w.judge.breach("withdrawn, and back: %s takes %v again", o.name, between)
	}
}

// copyFirstDiskAgain gives an origin the folder that `kestrel init` made, while the others are down.
func (w *world) copyFirstDiskAgain() {
	o := pick(w, w.origins)
	w.cutPower(append(w.allOriginsBut(o), pick(w, w.controllers).name)...)
	w.judge.losingDisk(o)
	o.disk, o.replaced = markedNew(), true
	if w.wait(8 * time.Second); o.catalog.KnowsVenue() == nil {
		w.judge.breach("lost: %s answers for the venue from a disk that is only marked as new", o.name)
	}
}
