package media

import (
	"cmp"
	"encoding/json"
)

// Origins that are apart may each be asked for one cut, and make other takes of it. Such twins are shown once, and withdrawn together.
// A key alone does not tell them: a button may send the same request after every disk has been lost, and a backup then bring back the first.

// Play is the Key of a cut's request, and the capture times that the cut stands for: its footage, and its Reach.
type Play struct {
	Key      string
	From, To Instant
}

// Same tells whether both were asked for alike, and have a moment in common. Undated footage has none.
func (p Play) Same(other Play) bool {
	return p.Key != "" && p.Key == other.Key && max(p.From, other.From) < min(p.To, other.To)
}

// Reach is how long before a cut's end an earlier try of it may lie, since a cut that runs up to now gets later footage each time.
// That is as long as its origin had been taking in the camera, up to the live window. So it never reaches back past the loss of that origin's disk.
// It is part of the JSON in Shot.Cut, which every release saves and passes on.
type Reach struct {
	Ms Instant `json:"reach_ms,omitempty"`
}

func (s Shot) reach() (r Reach) {
	_ = json.Unmarshal([]byte(s.Cut), &r) // with none, a cut stands only for its footage
	return r
}

// Play is zero for a take that can have no twin: one that no request made, or that every origin saved before any knew of a rival.
func (d Description) Play() Play {
	if d.Shot.Key == "" || d.Claim == Settled {
		return Play{}
	}
	from, to := d.Dates.During(0, d.Duration())
	return Play{d.Shot.Key, max(0, min(from, to-d.Shot.reach().Ms)), to}
}

// SameCut tells whether two takes are twins.
func (d Description) SameCut(other Description) bool {
	return d.Feed == other.Feed && d.Take != other.Take && d.Play().Same(other.Play())
}

// onlyPlay merges what two descriptions of one take have of its Play, and has nothing else.
func (d Description) onlyPlay(other Description) Description {
	key := cmp.Or(d.Shot.Key, other.Shot.Key)
	if key == "" {
		return Description{}
	}
	reach, _ := json.Marshal(Reach{max(d.Shot.reach().Ms, other.Shot.reach().Ms)}) // it cannot fail
	return Description{Dates: d.Dates.Merge(other.Dates), Shot: Shot{Key: key, Cut: string(reach), End: cmp.Or(d.Shot.End, other.Shot.End)}}
}
