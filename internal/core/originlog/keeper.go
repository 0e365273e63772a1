package originlog

import "slices"

// Keeper is a controller's copy. It holds only what is on the disk, and has the entry of its own founding only once that has been filled.
// It is not safe for concurrent use.
type Keeper struct {
	name  string
	saved set
}

// NewKeeper starts from what the named controller's disk holds.
func NewKeeper(name string, saved []Entry) *Keeper {
	k := &Keeper{name: name}
	k.saved.add(saved...)
	return k
}

func (k *Keeper) filled() bool { return k.saved.has(FoundingOf(k.name)) }

// Session is how far a keeper has got with one origin. The zero value is the start.
type Session struct {
	life                      uint64
	round, saved, given, sent int
}

// Request is the next call to make.
func (k *Keeper) Request(s *Session) Request {
	r := Request{Life: s.life, Round: s.round, Saved: s.saved, Filled: k.filled()}
	if s.life != 0 {
		r.Entries, s.sent = k.saved.from(s.given), len(k.saved.entries)
	}
	return r
}

// Replied takes in the answer to a session's last Request.
func (k *Keeper) Replied(s *Session, r Reply) {
	if s.given = s.sent; s.life != r.Life {
		*s = Session{life: r.Life}
	}
	s.round = r.Round
}

// HasLostDisk tells whether a reply shows that this controller has had another disk.
func (k *Keeper) HasLostDisk(r Reply) bool {
	return !k.filled() && slices.Contains(r.Entries, FoundingOf(k.name))
}

// ToSave is all that the disk must hold after a reply, or nil if it does already. Saved must follow before the next call.
func (k *Keeper) ToSave(r Reply) []Entry {
	own := FoundingOf(k.name)
	news := slices.DeleteFunc(slices.Clone(r.Entries), func(e Entry) bool { return e == own || k.saved.has(e) })
	if r.Fills && !k.filled() {
		news = append(news, own)
	}
	if len(news) == 0 {
		return nil
	}
	return append(k.saved.from(0), news...)
}

// Saved says that the disk has what ToSave gave for a reply. It is not called after a write that failed.
func (k *Keeper) Saved(s *Session, r Reply, all []Entry) {
	k.saved.add(all...)
	s.saved = r.Count
}
