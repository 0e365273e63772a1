// Package ingest is the origins' HTTP interface for encoders and operators, and a client that feeds all origins at once.
package ingest

import (
	"fmt"
	"net/http"
)

// Feed declares a feed: PUT /v1/feeds/NAME. Declaring the same feed again changes nothing.
type Feed struct {
	Name  string `json:"-"`
	Title string `json:"title,omitempty"`
	// Length is a replay's number of segments, and 0 for a live feed.
	Length int `json:"length,omitempty"`
	// Inits holds each rung's CMAF header. Without them the segments are opaque bytes.
	Inits [][]byte `json:"inits,omitempty"`
}

// Status is what an origin holds of one feed: GET /v1/feeds/NAME, and GET /v1/feeds for a list of all.
type Status struct {
	Name   string `json:"name"`
	Title  string `json:"title,omitempty"`
	Length int    `json:"length,omitempty"`
	Seqs   []int  `json:"seqs"` // published, in rising order
}

// Last finds the newest unbroken run of seqs that covers the given seconds, or as many of them as there are.
func (s Status) Last(seconds int) (first, length int) {
	for i := len(s.Seqs) - 1; i >= 0 && 2*length < seconds && (length == 0 || s.Seqs[i] == first-1); i-- {
		first, length = s.Seqs[i], length+1
	}
	return first, length
}

// Cut asks for a replay of a live feed: POST /v1/replays.
type Cut struct {
	Name    string `json:"name"`
	Title   string `json:"title,omitempty"`
	Feed    string `json:"feed"`
	Seconds int    `json:"seconds"`
	// FirstSeq is where the replay starts; nil means Seconds before the feed's newest end. With it, the call can be
	// repeated, and sent to every origin.
	FirstSeq *int `json:"first_seq,omitempty"`
}

// Replay confirms a Cut.
type Replay struct {
	Name     string `json:"name"`
	FirstSeq int    `json:"first_seq"`
	Seconds  int    `json:"seconds"`
	// SavedOn names the origins that have it safely on disk.
	SavedOn []string `json:"saved_on"`
}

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

// final tells whether asking again would be of no use.
func (r *Refusal) final() bool { return r.Status != http.StatusServiceUnavailable }
