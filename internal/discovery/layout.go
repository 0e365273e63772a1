package discovery

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/url"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Layout asks for a take's tracks, which one of keys must have signed.
func (c Client) Layout(ctx context.Context, take media.ID, keys []ed25519.PublicKey) (layout media.Layout, _ error) {
	signed, err := first(ctx, c, "/v1/feeds/"+url.PathEscape(take.String())+"/tracks", func(l Layout) error {
		if ref, _ := (media.Description{Feed: take.Feed, Take: take.Take}).Layout(); !media.Vouched(keys, l.Signed, ref, l.Layout) {
			return errors.New("the list of tracks is not the one that the origin signed")
		}
		return nil
	})
	if err != nil {
		return layout, err
	}
	err = json.Unmarshal(signed.Layout, &layout)
	return layout, err
}
