package catalog

// A replay is broken while it has a seq that no origin can read. A fan would be stuck there, so links are told not to
// list it. Nothing is deleted or taken back, since a read error may pass.

// findBroken calls a replay broken only while every origin is in touch, since links may reach a good copy that this
// origin cannot. It then stays so until it is playable.
func (c *Catalog) findBroken() {
	for _, t := range c.kept {
		if t.Broken && t.playable() {
			c.setBroken(t, false)
		} else if c.informed && t.abandoned(c.time.now) {
			c.setBroken(t, true)
		}
	}
	if !c.loaded || !c.inTouch() {
		return
	}
	for _, s := range c.lacks() {
		if !s.readable() {
			c.setBroken(s.take, true)
		}
	}
	for _, u := range c.unread { // the seq in such a file is not even known of
		for _, t := range c.feeds[u.Feed] {
			c.setBroken(t, !t.playable())
		}
	}
}

func (c *Catalog) setBroken(t *take, broken bool) {
	if isKept(t) && isReplay(t) && t.Broken != broken {
		t.Broken = broken
		c.describe(t)
	}
}

func (t *take) playable() bool {
	for seq := range t.Length {
		if s := t.sets[seq]; s == nil || !s.readable() {
			return false
		}
	}
	return true
}

// readable tells whether some origin can give the seq, as far as is known.
func (s *set) readable() bool {
	for i, connection := range s.heldBy {
		if connection != 0 && !s.failedAt[i] {
			return true
		}
	}
	return s.state == inMemory || s.state == saved
}
