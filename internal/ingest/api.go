// Package ingest is the origins' HTTP interface for encoders and operators, and a client that feeds all origins at once.
package ingest

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/cut"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Feed declares a take of a feed: PUT /v1/feeds/NAME. A short name starts a new take. With a full name, declaring the
// same take again changes nothing.
type Feed struct {
	// Name is short or full. For a short one, a Client draws a take and keeps to it.
	Name  string `json:"-"`
	Title string `json:"title,omitempty"`
	// Length is a replay's number of segments, and 0 for a live feed.
	Length int `json:"length,omitempty"`
	// WhenWhole keeps a replay out of the fans' list until all of it has come.
	WhenWhole bool `json:"when_whole,omitempty"`
	// Unapproved keeps a replay from fans until an operator approves it.
	Unapproved bool `json:"unapproved,omitempty"`
	// Inits holds the CMAF header of each rung of the ladder, and none for a rung that the take lacks. Without any, the segments are opaque bytes.
	Inits [][]byte `json:"inits,omitempty"`
	// Sound and Captions are its side tracks. The first sound is the one that plays unless a fan picks another.
	Sound    []Side `json:"sound,omitempty"`
	Captions []Side `json:"captions,omitempty"`
	// Parts is how many each segment has, and 0 for ten.
	Parts int `json:"parts,omitempty"`
	// Picture is a replay's small JPEG.
	Picture []byte `json:"picture,omitempty"`
	// Ladder, unless it is empty, is the one that the encoder works to. An origin with another refuses the take. A Client fills it in.
	Ladder plan.Ladder `json:"ladder_kbps,omitempty"`
	// Stamp is the highest that any origin has Declared for this live take. A Client fills it in.
	Stamp uint64 `json:"stamp,omitempty"`
	// Began, unless zero, is the earliest at which the seq that is being sent can have been filmed. No take begins before a withdrawal.
	Began time.Time `json:"-"`
	// Dates says when it is filmed. They may grow from one declaration to the next. A camera with none is no replay's angle.
	Dates media.Dates `json:"dates,omitempty"`
	// FinalAt is for an encoder whose newest date is a first guess. It may move that earlier up to the first part of this seq, and for
	// less than DatingTime. Cuts wait for that.
	FinalAt int `json:"final_at,omitempty"`
	// Doubts names footage whose dates may be wrong. A cut of it says so.
	Doubts media.Doubts `json:"doubts,omitzero"`
	// Signal is what the encoder has lately measured of its source.
	Signal *Signal `json:"signal,omitempty"`
	// Revised says that the dates or the doubts have changed since the last part, so that the next waits for a declaration.
	Revised bool `json:"-"`
}

// Signal is what a camera sends, for operators to see.
type Signal struct {
	// Kbps is the bitrate of its coded pictures, and FPS their rate. Either is 0 if it has none.
	Kbps plan.Kbps `json:"kbps"`
	FPS  int       `json:"fps"`
	// PeakDBFS is the loudest sample of its first sound, and SilentDBFS for none.
	PeakDBFS int `json:"peak_dbfs"`
}

// SilentDBFS is under the least that 16 bits can hold.
const SilentDBFS = -96

func (s Signal) String() string {
	var words string
	if s.Kbps > 0 {
		words = fmt.Sprintf("%d kbit/s, ", s.Kbps)
	}
	if s.FPS > 0 {
		words += fmt.Sprintf("%d fps, ", s.FPS)
	}
	if s.PeakDBFS <= SilentDBFS {
		return words + "silent"
	}
	return words + fmt.Sprintf("sound at %d dBFS", s.PeakDBFS)
}

// Side declares a side track. Its fields are those of a media.Rendition.
type Side struct {
	Init     []byte    `json:"init,omitempty"`
	Label    string    `json:"label,omitempty"`
	Language string    `json:"language,omitempty"`
	Role     string    `json:"role,omitempty"`
	Kbps     plan.Kbps `json:"kbps,omitempty"`
}

// DatingTime is the longest that a date may be provisional.
const DatingTime = cut.DatingTime

// Declared answers a declaration.
type Declared struct {
	FullName string `json:"full_name"`
	// Stamp orders a live take among its feed's others. Origins lose it when they all restart, so the encoder keeps it.
	Stamp uint64 `json:"stamp,omitempty"`
	// After says which withdrawals of the feed came before the take began. The encoder keeps that too, and brings it as ?after=.
	After uint64 `json:"after,omitempty"`
	// Short says that most cameras are holding rungs back from this origin. A replay that fans may be waiting for should send its lowest rungs first.
	Short bool `json:"short,omitempty"`
}

const (
	// ShortQuery, in a call with parts, says that the caller is holding higher rungs back from this origin, and will send them later.
	ShortQuery = "short"
	// WatchedHeader answers such a call. It lists the tracks of the feed that edges have lately asked this origin for.
	WatchedHeader = "Kestrel-Watched"
	// TiredHeader comes with that if the origin is short of processor time.
	TiredHeader = "Kestrel-Tired"
)

// Part is one part of a seq, with an item for each track that is sent, in their order. One with no bytes ends the seq short.
//
// Parts go to PUT /v1/feeds/NAME/SEQ?part=INDEX&tracks=0,sound0&sizes=A,B. The body is the part of each track, and then perhaps the
// parts that follow it, and sizes has their lengths in the same order. With no tracks, a call has all that the take does.
type Part = [][]byte

// NewTake draws the number of a new take.
func NewTake() media.Take {
	random := make([]byte, 8)
	_, _ = rand.Read(random) // it never fails
	return media.NewTake(random)
}

// Status is what an origin holds of one take: GET /v1/feeds/NAME, and GET /v1/feeds for a list of all.
type Status struct {
	// Name is the short name if that stands for this take, and otherwise the full name.
	Name     string `json:"name"`
	FullName string `json:"full_name"`
	Title    string `json:"title,omitempty"`
	Length   int    `json:"length,omitempty"`
	Seqs     []int  `json:"seqs"` // published, in rising order
	// Saved says that a replay is whole on this origin's disk.
	Saved bool `json:"saved,omitempty"`
	// Fault, unless it is empty, says why fans cannot get a replay from this origin.
	Fault string `json:"fault,omitempty"`
	// OnAir says that the take is a camera's whose video keeps coming, by the rule of catalog.OnAir.
	OnAir bool `json:"on_air"`
	// LastOnAir is when a live take's newest part was published, by the origin's wall clock, and SilentMs how long ago that is. Both are
	// zero if it has none.
	LastOnAir media.Instant `json:"last_on_air,omitempty"`
	SilentMs  int64         `json:"silent_ms,omitempty"`
	// LostMs is how much of a live take the window has passed before it came. A gap in Seqs may still be filled.
	LostMs int64 `json:"lost_ms,omitempty"`
	// LostAgoMs is how long ago that last rose. CountedMs is for how long this origin has counted it, which a restart begins anew.
	LostAgoMs int64 `json:"lost_ago_ms,omitempty"`
	CountedMs int64 `json:"counted_ms,omitempty"`
	// SlowPercent is the speed of a live take that is falling behind real time, and otherwise 0.
	SlowPercent int `json:"slow_percent,omitempty"`
	// CaptureTimes says how a camera's newest capture time is known: TimesStated or TimesByArrival. It is empty if it has none.
	CaptureTimes string `json:"capture_times,omitempty"`
	// BlackedOutFrom, unless nil, says that fans cannot get a live take. From that position on, only a cut that overrides blackouts can have it.
	BlackedOutFrom *media.Position `json:"blacked_out_from,omitempty"`
	// Signal is what the encoder has declared to this origin in the last seconds. Only the list has it.
	Signal *Signal `json:"signal,omitempty"`
	// Standby says that a second encoder is ready to take the camera over. Only the list has it.
	Standby bool `json:"standby,omitempty"`
	// These are of a replay. Retitled is as in an Edit, and Earlier says that fans are not offered it, since it is of an earlier event.
	Created  media.Instant `json:"created,omitempty"`
	LengthMs int64         `json:"length_ms,omitempty"`
	Retitled media.Instant `json:"retitled,omitempty"`
	Earlier  bool          `json:"earlier,omitempty"`
	// ThinMs is how much of it lacks some of its camera's rungs. A cut gains those that the encoder still has.
	ThinMs int64 `json:"thin_ms,omitempty"`
	// AngleOf is the full name of the replay that this one is shown with.
	AngleOf string `json:"angle_of,omitempty"`
	// Camera is the title of the camera that a replay was cut from.
	Camera string `json:"camera,omitempty"`
	// These are of its media.Try, by which the takes are known that origins made of one cut while they were apart.
	CutKey   string        `json:"cut_key,omitempty"`
	CutFrom  media.Instant `json:"cut_from,omitempty"`
	CutTo    media.Instant `json:"cut_to,omitempty"`
	Answered bool          `json:"answered,omitempty"`
	Held     bool          `json:"held,omitempty"`
	Cleared  bool          `json:"cleared,omitempty"`
	// Draft says that it is an upload with when_whole that is not whole, and so has no claim to its short name.
	Draft bool `json:"draft,omitempty"`
	// Unapproved says that it is kept from fans until an operator approves it, and Approved that one has.
	Unapproved bool `json:"unapproved,omitempty"`
	Approved   bool `json:"approved,omitempty"`
	// Settled says that every origin saved the replay before any knew of another of its name.
	Settled bool `json:"settled,omitempty"`
	// Removed replays have been withdrawn, or have expired. Only GET /v1/feeds?name=NAME and ?removed list any.
	Removed   bool `json:"removed,omitempty"`
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// The values of a Status's CaptureTimes. See media.Date.Stated.
const (
	TimesStated    = "stated"
	TimesByArrival = "by arrival"
)

// Room answers GET /v1/room.
type Room struct {
	// Bytes is the most that a new upload may take.
	Bytes int `json:"bytes"`
	// While ends a sentence about that, if it is less for a time.
	While string `json:"while,omitempty"`
}

// Camera is what an origin holds of a live feed's current take: GET /v1/cameras lists them all.
type Camera struct {
	Status
	// End is the position after its newest part, which may be in a seq that is not yet whole.
	End     media.Position `json:"end"`
	Dates   media.Dates    `json:"dates,omitempty"`
	FinalAt int            `json:"final_at,omitempty"`
	Doubts  media.Doubts   `json:"doubts,omitzero"`
	// Partial has the number of positions with video in each seq that ended short, or is unfinished.
	Partial map[int]int `json:"partial,omitempty"`
	// OtherTakes has the footage from before the encoder restarted, and that of any second encoder.
	OtherTakes []Camera `json:"other_takes,omitempty"`
	// Codecs and Init are those of the lowest rung, whose parts GET /v1/cameras/FULL-NAME/SEQ?part=INDEX gives.
	Codecs string `json:"codecs,omitempty"`
	Init   []byte `json:"init,omitempty"`
}

// PartsHeader comes with a camera's video. It has the index after the last part that is given.
const PartsHeader = "Kestrel-Parts"

// Replay confirms a Cut.
type Replay struct {
	// Name stands for this replay for ever. It is the full name if an origin was away, since that one may have given the
	// short name to another replay. The short name plays this one unless that turns out to be so.
	Name string `json:"name"`
	// Feed is the camera that fans see first. It is the one that was asked for, unless that has none of the play.
	Feed     string `json:"feed"`
	FirstSeq int    `json:"first_seq"`
	Seconds  int    `json:"seconds"`
	// From and To are when its first picture was filmed and when it ends, if the camera is dated.
	From media.Instant `json:"from,omitempty"`
	To   media.Instant `json:"to,omitempty"`
	// Angles names the other cameras that it was cut from.
	Angles []string `json:"angles,omitempty"`
	// Lacks says what each camera's angle lacks of the play, and why. Short names those cameras.
	Lacks []Lack   `json:"lacks,omitempty"`
	Short []string `json:"short,omitempty"`
	// Unapproved is as in a Status.
	Unapproved bool `json:"unapproved,omitempty"`
	// ByArrival names the cameras of which any capture time is an estimate from when the video arrived.
	ByArrival []string `json:"by_arrival,omitempty"`
	// SavedOn names the origins that have it safely on disk, with all of those.
	SavedOn []string `json:"saved_on"`
}

// Withdrawal confirms DELETE /v1/feeds/NAME.
type Withdrawal struct {
	// FullNames are the takes that are withdrawn.
	FullNames []string `json:"full_names"`
	// SavedOn names the origins that have that safely on disk.
	SavedOn []string `json:"saved_on"`
	// Confirmed says that a majority of the controllers have saved it too. Until then it is in effect, but an origin that has missed
	// it may offer the takes again while those in SavedOn are down.
	Confirmed bool `json:"confirmed"`
	// Held are takes of the name that may be the play that was meant. They are kept from fans until each is offered or withdrawn.
	Held []string `json:"held,omitempty"`
	// Doubt, unless it is empty, says why another origin may still have the replay that was meant, and what to do.
	Doubt string `json:"doubt,omitempty"`
}

// LogPath is where controllers POST the calls of package originlog. MaxLogBytes bounds those, and holds over 200,000 entries.
const (
	LogPath     = "/v1/log"
	MaxLogBytes = 64 << 20
)

// Refusal is an origin's no, with its HTTP status.
type Refusal struct {
	Status int
	Reason string
}

// Refuse makes a Refusal.
func Refuse(status int, format string, args ...any) error {
	return &Refusal{status, fmt.Sprintf(format, args...)}
}

func (r *Refusal) Error() string { return r.Reason }

// Gone tells whether a call was refused because its take has been withdrawn.
func Gone(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Status == http.StatusGone
}

// final tells whether asking again would be of no use.
func (r *Refusal) final() bool { return r.Status != http.StatusServiceUnavailable }
