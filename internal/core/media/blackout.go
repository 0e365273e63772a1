package media

import "slices"

// A blackout keeps a camera from fans until it is lifted. The blackout and its lifting are each a Cutoff of that camera, called a mark. So
// both are signed, saved and passed on as withdrawals are, by origins, controllers and edges, and copies join by union.
//
// Edges pass on only a withdrawal's name, so a mark's Take says what it is. A lift has the number of the blackout that it ends, and no other
// rule orders marks. Each ends the takes that began without knowing of it, so no take has footage from both sides of one.

const (
	blackoutBit Take = 1 << 47
	liftBit     Take = 1 << 46
)

// AllCameras is the feed of a blackout that also covers the cameras which come later. No feed's name begins like it.
const AllCameras = "_all"

// NewBlackout is the number of one that is ordered at some time.
func NewBlackout(at Instant) Take { return blackoutBit | Take(min(max(1, at), Instant(liftBit-1))) }

// IsBlackout tells whether a number is from NewBlackout.
func (t Take) IsBlackout() bool { return t&^(liftBit-1) == blackoutBit }

// Lift is the number of the mark that ends a blackout.
func (t Take) Lift() Take { return t | liftBit }

// Blackout is the one that a mark begins or ends.
func (t Take) Blackout() Take { return t &^ liftBit }

// OrderedAt is when a Cutoff was ordered, by its caller's clock. For a lift it is its blackout's time.
func (t Take) OrderedAt() Instant {
	if t.Blackout().IsBlackout() {
		t &= liftBit - 1
	}
	return Instant(t)
}

// Mark describes one.
func Mark(camera string, number Take) Description {
	return Description{Feed: camera, Take: number, Kind: Cutoff, Removal: Withdrawn}
}

// IsMark tells whether this is a blackout, or the lifting of one.
func (d Description) IsMark() bool { return d.Kind == Cutoff && d.Take.Blackout().IsBlackout() }

// Marks lists those among all the takes of a feed.
func Marks[T Candidate](takes []T) (marks []Take) {
	for _, t := range takes {
		if d, _ := t.Candidacy(); d.IsMark() {
			marks = append(marks, d.Take)
		}
	}
	return marks
}

// Standing lists the blackouts among some marks that have not been lifted, the oldest first.
func Standing(marks []Take) (standing []Take) {
	for _, mark := range marks {
		if mark.IsBlackout() && !slices.Contains(marks, mark.Lift()) {
			standing = append(standing, mark)
		}
	}
	slices.Sort(standing)
	return standing
}

// BlackedOut tells whether a live take is kept from fans, given all the takes of its feed. It is so while a blackout stands, and for good if
// it began before a mark or in a blackout. Origins and edges each apply this to what they know.
func BlackedOut[T Candidate](d Description, takes []T) bool {
	if d.Kind != Live || d.Removal != Kept {
		return false
	}
	marks := Marks(takes)
	return d.Hold == Held || len(marks) > 0 && (d.IsCutOff(AfterCutoffs(takes)) || len(Standing(marks)) > 0)
}
