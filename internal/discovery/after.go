package discovery

import (
	"context"
	"errors"
	"net/url"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
)

// After asks the edge at one of the URLs for its programme, once that differs from a known one, or after some seconds.
func (c Client) After(ctx context.Context, base string, known Programme) (Programme, error) {
	var answer struct {
		Programme
		Parts []Part `json:"parts"`
	}
	query := url.Values{"after": {known.Version}, "ticket": {c.Tickets[base]}}
	if err := httpcall.Get(ctx, c.HTTP, base+"/v1/feeds?"+query.Encode(), MaxDocumentBytes, &answer); err != nil {
		return known, errors.New(base + " gave no list") // err may quote the ticket
	}
	const mostFeeds = 1 << 10
	for _, part := range answer.Parts {
		switch {
		case len(answer.Feeds) > mostFeeds, part.Feed == nil && (min(part.From, part.Count) < 0 || part.Count > len(known.Feeds)-part.From):
			return known, errors.New(base + " gave a change that does not fit the list")
		case part.Feed != nil:
			answer.Feeds = append(answer.Feeds, *part.Feed)
		default:
			answer.Feeds = append(answer.Feeds, known.Feeds[part.From:][:part.Count]...)
		}
	}
	return answer.Programme, nil
}

// Newest leaves out all but the NewestReplays of a programme that has every one.
func (p Programme) Newest() []Feed {
	replays := 0
	return slices.DeleteFunc(slices.Clone(p.Feeds), func(f Feed) bool {
		if f.Length > 0 {
			replays++
		}
		return f.Length > 0 && replays > NewestReplays
	})
}
