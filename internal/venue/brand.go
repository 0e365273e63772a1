package venue

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"regexp"
	"strings"
)

// maxLogoBytes keeps the logo smaller than the fan page's script, since it comes over the links that carry the video.
const maxLogoBytes = 16 << 10

// Brand is how the fan page looks. The page picks black or white for the text on each colour.
type Brand struct {
	Background string `yaml:"background,omitempty"` // #rrggbb
	Accent     string `yaml:"accent,omitempty"`
	// Logo is a picture in base64. It is in the file itself, since that is all that every link is given.
	Logo string `yaml:"logo,omitempty"`
}

// Picture is the logo and its media type, or nothing if there is no good one.
func (b Brand) Picture() (picture []byte, mediaType string) {
	picture, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(b.Logo), ""))
	switch mediaType = http.DetectContentType(picture); {
	case err != nil:
	case strings.HasPrefix(mediaType, "image/"):
		return picture, mediaType
	case bytes.Contains(picture, []byte("<svg")):
		return picture, "image/svg+xml"
	}
	return nil, ""
}

var colour = regexp.MustCompile(`^#[0-9a-fA-F]{6}$`)

func (m *mistakes) checkBrand(b Brand) {
	for _, c := range [][2]string{{"brand.background", b.Background}, {"brand.accent", b.Accent}} {
		if key, value := c[0], c[1]; value != "" && !colour.MatchString(value) {
			m.add(key, `is %q, want a colour such as "#0b2545", in quotes`, value)
		}
	}
	if picture, _ := b.Picture(); b.Logo != "" && picture == nil {
		m.add("brand.logo", "is %.20q..., want an SVG, PNG, WebP or JPEG file in base64", b.Logo)
	} else if len(picture) > maxLogoBytes {
		m.add("brand.logo", "has %d bytes, want at most %d", len(picture), maxLogoBytes)
	}
}
