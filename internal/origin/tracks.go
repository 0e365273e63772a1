package origin

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"unicode/utf8"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"golang.org/x/text/language"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// The rates of side tracks: those that are taken if none is declared, and the most.
const soundKbps, captionsKbps, mostSideKbps plan.Kbps = 128, 4, 512

// tracksOf checks all that a declaration says of a take's tracks, but for what is in their headers.
func (o *origin) tracksOf(f ingest.Feed) (cadence media.Cadence, all []media.Rendition, err error) {
	cadence, ok := media.CadenceOf(f.Parts)
	switch {
	case !ok:
		err = fmt.Errorf("parts must be 10, 20, 40 or 50, not %d", f.Parts)
	case len(f.Inits) == 0 && len(f.Sound)+len(f.Captions) > 0:
		err = errors.New("sound and captions go beside rungs, which need inits. A take with no picture has its sound's header as the first of those")
	case len(f.Inits) > 0 && len(f.Inits[0]) == 0:
		err = errors.New("a take may lack any rung but the lowest, which is all that a fan with no grant may take")
	}
	for rung, init := range f.Inits {
		if len(init) > 0 {
			all = media.WithTrack(all, media.Track(rung), media.Rendition{Init: init, Kbps: o.ladder[rung]})
		}
	}
	add := func(kind string, sides []ingest.Side, first, end media.Track, usual plan.Kbps) {
		if len(sides) > int(end-first) {
			err = cmp.Or(err, fmt.Errorf("a take has at most %d tracks of %s", end-first, kind))
			return
		}
		for i, s := range sides {
			track := first + media.Track(i)
			if fault := checkSide(kind, s); fault != nil {
				err = cmp.Or(err, fmt.Errorf("%v: %w", track, fault))
			}
			all = media.WithTrack(all, track, media.Rendition{Kind: kind, Init: s.Init, Label: s.Label, Language: s.Language, Role: s.Role, Kbps: cmp.Or(s.Kbps, usual)})
		}
	}
	add(media.Sound, f.Sound, media.FirstSound, media.FirstCaptions, soundKbps)
	add(media.Captions, f.Captions, media.FirstCaptions, media.MaxTracks, captionsKbps)
	if err != nil {
		return cadence, nil, ingest.Refuse(http.StatusBadRequest, "%v", err)
	}
	return cadence, all, nil
}

func checkSide(kind string, s ingest.Side) error {
	switch _, unknown := language.Parse(s.Language); {
	case (len(s.Init) > 0) != (kind == media.Sound):
		return errors.New("sound needs an init, and captions have none")
	case len(s.Label) > proto.MaxLabelBytes || !utf8.ValidString(s.Label):
		return fmt.Errorf("the label must be text of at most %d bytes", proto.MaxLabelBytes)
	case s.Language != "" && (unknown != nil || len(s.Language) > proto.MaxLabelBytes):
		return fmt.Errorf("the language must be a tag such as en or pt-BR, not %q", s.Language)
	case s.Role != "" && !slices.Contains(media.Roles, s.Role):
		return fmt.Errorf("the role must be one of %v, not %q", media.Roles, s.Role)
	case s.Kbps < 0 || s.Kbps > mostSideKbps:
		return fmt.Errorf("kbps must be from 1 to %d, not %d", mostSideKbps, s.Kbps)
	}
	return nil
}

// signRenditions reads the headers in a description, and fills in and signs its renditions and its layout.
func (o *origin) signRenditions(d *media.Description) error {
	if d.Renditions == nil {
		return nil
	}
	filled, key := *d, o.node.Keys.ManifestKey()
	filled.Renditions = slices.Clone(d.Renditions)
	headers := map[media.Track]*cmaf.Header{}
	for t := range (d.Tracks(nil) &^ media.AllCaptions).All() {
		r := &filled.Renditions[t]
		if len(r.Init) > proto.MaxInitBytes {
			return ingest.Refuse(http.StatusRequestEntityTooLarge, "%s: the header has over %d bytes", nameOf(t), proto.MaxInitBytes)
		}
		h, err := cmaf.ParseHeader(r.Init)
		if err == nil {
			err = fitsAmong(headers, t, h)
		}
		if err == nil && t > media.FirstSound {
			err = soundsAlike(filled.Renditions[media.FirstSound].Init, r.Init)
		}
		if err != nil {
			return ingest.Refuse(http.StatusUnprocessableEntity, "%s: %v", nameOf(t), err)
		}
		if headers[t], r.Kind, r.Codecs, r.Width, r.Height = h, media.Sound, h.Codecs, h.Width, h.Height; h.HasPicture() {
			r.Kind = media.Picture
		}
	}
	for t := range headers {
		r, err := cmaf.ForPlayers(filled, t)
		if err != nil {
			return ingest.Refuse(http.StatusUnprocessableEntity, "%s: %v", nameOf(t), err)
		}
		filled.Renditions[t].Signed = media.Vouch(key, media.InitRef(d.ID(), t), r.Init)
	}
	ref, layout := filled.Layout()
	d.Renditions, d.LayoutProof = filled.Renditions, media.Vouch(key, ref, layout)
	return nil
}

// fitsAmong tells why a track's header does not go with those of the tracks before it.
func fitsAmong(before map[media.Track]*cmaf.Header, t media.Track, h *cmaf.Header) error {
	for other, rung := range before {
		switch {
		case !other.IsRung():
		case !rung.HasPicture() || t.IsRung() && !h.HasPicture():
			return errors.New("a take with no picture has only rung 0, which is its sound. In any other, each rung has a picture")
		case !t.IsRung() && h.Beside(rung) != nil:
			return h.Beside(rung)
		}
	}
	return nil
}

// soundsAlike holds a sound's header to the first's, with which players decode them all.
func soundsAlike(first, other []byte) error {
	a, errA := cmaf.ReadInit(first)
	b, errB := cmaf.ReadInit(other)
	if err := errors.Join(errA, errB); err != nil {
		return err
	}
	if !slices.EqualFunc(a.Tracks, b.Tracks, func(a, b *fmp4.InitTrack) bool {
		return a.ID == b.ID && a.TimeScale == b.TimeScale && reflect.DeepEqual(a.Codec, b.Codec)
	}) {
		return errors.New("every sound must have the first one's track ID, time scale, AAC profile, sample rate and channels")
	}
	return nil
}

// nameOf is a track's name in a refusal.
func nameOf(t media.Track) string {
	if t.IsRung() {
		return "rung " + t.String()
	}
	return t.String()
}
