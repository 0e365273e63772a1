package ingest

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Action is one line of the log of who has done what. Whoever takes an action gives it to every origin, and one that misses it copies it from another.
type Action struct {
	At   media.Instant `json:"at"`
	Who  string        `json:"who"`
	Role string        `json:"role"`
	From string        `json:"from,omitempty"`
	What string        `json:"what"`
	// Detail is the call's fields, or the command's arguments.
	Detail string `json:"detail,omitempty"`
	// Outcome is Done, "not yet confirmed", or why it failed.
	Outcome string `json:"outcome"`
}

// Done is the Outcome of a success.
const Done = "done"

// NewAction has no Who or Outcome yet.
func NewAction(at time.Time, what, detail string) Action {
	return Action{At: media.InstantOf(at), What: oneLine(what), Detail: oneLine(detail)}
}

// End sets the Outcome.
func (a *Action) End(err error) {
	if a.Outcome = Done; err != nil {
		a.Outcome = oneLine("failed: " + err.Error())
	}
}

// oneLine keeps what a caller has typed from flooding the log, or from posing as more lines of it.
func oneLine(text string) string {
	const mostBytes = 400
	text = strings.Join(strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) || r == ' ' }), " ")
	return strings.ToValidUTF8(text[:min(len(text), mostBytes)], "")
}

// LogAction returns once one origin has it on disk, and the others have had so long.
func (c *Client) LogAction(ctx context.Context, a Action, linger time.Duration) error {
	return c.deposit(ctx, "/v1/actions", a, linger)
}

// Actions lists the newest few thousand, the newest first.
func (c *Client) Actions(ctx context.Context) ([]Action, error) {
	answers, err := askJSON[[]Action](ctx, c, grace/2, http.MethodGet, "/v1/actions", nil)
	all, seen := []Action{}, map[Action]bool{}
	for _, answer := range answers {
		for _, a := range answer.value {
			if !seen[a] {
				all, seen[a] = append(all, a), true
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Action) int { return cmp.Compare(b.At, a.At) })
	return slices.CompactFunc(all, func(a, b Action) bool { // a desk sends a blackout through every controller at once
		near := a.At.Sub(b.At).Abs() < time.Second
		a.At = b.At
		return near && a == b
	}), err
}
