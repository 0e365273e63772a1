package decode

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
)

const (
	// A picture is SD up to these, in whichever way it is turned.
	sdHeight, sdWidth = 576, 1279
	// widestFrame is between 16:9, the widest interlaced frame, and 704:288, the narrowest field.
	widestFrame = 1.9
	// HDR has the white of a shirt or a caption at 203 nits (ITU-R BT.2408), and live HDR its highlights at up to 1,000.
	whiteNits, peakNits = 203, 1000
	// knee is the share of white up to which tone mapping changes nothing. Grass and faces are below it.
	knee = 0.6
	// hlg is ffmpeg's name for that transfer.
	hlg = "arib-std-b67"
)

// Field says which half of a frame a picture is.
type Field int

// A picture is a whole frame, or one of its fields.
const (
	WholeFrame Field = iota
	TopField
	BottomField
)

// Format is what a picture was before it was stretched to the feed's size. Names are ffmpeg's, and empty where the source did not say.
type Format struct {
	Size
	Pixel                       Size // the shape of one
	Field                       Field
	Layout                      string
	FullRange                   bool
	Matrix, Primaries, Transfer string
}

var (
	rgbLayout = regexp.MustCompile(`rgb|bgr|gbr|pal8`)
	matrices  = []string{"bt709", "bt470bg", "smpte170m", "smpte240m", "fcc", "ycgco", "bt2020nc", "bt2020c"}
	// Screens show all of these curves alike, and broadcasters pass between these primaries with no conversion.
	sdrTransfers  = []string{"", "bt709", "smpte170m", "smpte240m", "bt470m", "bt470bg", "bt1361e", "iec61966-2-1", "iec61966-2-4", "bt2020-10", "bt2020-12"}
	sdrPrimaries  = []string{"", "bt709", "bt470m", "bt470bg", "smpte170m", "smpte240m", "ebu3213", "jedec-p22"}
	hdrTransfers  = []string{"smpte2084", hlg}
	widePrimaries = []string{"bt2020", "smpte431", "smpte432", "film"}
)

// fit is the largest picture of the right shape within a size.
func (f Format) fit(within Size) Size {
	shape := float64(f.Width) / float64(f.Height)
	if f.Pixel.Width > 0 && f.Pixel.Height > 0 {
		shape *= float64(f.Pixel.Width) / float64(f.Pixel.Height)
	}
	if f.Field != WholeFrame && shape > widestFrame { // or else the pixels' shape makes up for it already
		shape /= 2
	}
	even := func(length float64, most int) int { return max(2, 2*int(math.Round(min(length, float64(most))/2))) }
	return Size{even(float64(within.Height)*shape, within.Width), even(float64(within.Width)/shape, within.Height)}
}

// assumed fills in the colours that the source did not tell, as players do, and names BT.709 for all that look like it.
func (f Format) assumed() Format {
	switch {
	case rgbLayout.MatchString(f.Layout): // as the decoder's scaler has made it
		f.Matrix, f.FullRange = "smpte170m", true
	case f.Matrix != "" && f.Matrix != "gbr": // which a camera states that leaves its tags at 0
	case f.hdr() || f.Primaries == "bt2020":
		f.Matrix = "bt2020nc"
	case min(f.Width, f.Height) > sdHeight || max(f.Width, f.Height) > sdWidth:
		f.Matrix = "bt709"
	default:
		f.Matrix = "smpte170m"
	}
	if f.hdr() || strings.HasPrefix(f.Matrix, "bt2020") {
		f.Primaries = cmp.Or(f.Primaries, "bt2020")
	}
	if slices.Contains(sdrPrimaries, f.Primaries) {
		f.Primaries = "bt709"
	}
	if slices.Contains(sdrTransfers, f.Transfer) {
		f.Transfer = "bt709"
	}
	return f
}

func (f Format) hdr() bool { return slices.Contains(hdrTransfers, f.Transfer) }

// colourFilters gives ffmpeg's filters that make such colours into those of BT.709, or none if they are that already.
func (f Format) colourFilters() (string, error) {
	f = f.assumed()
	switch {
	case !slices.Contains(matrices, f.Matrix):
		return "", unconvertible("matrix", f.Matrix)
	case f.Primaries != "bt709" && !slices.Contains(widePrimaries, f.Primaries):
		return "", unconvertible("primaries", f.Primaries)
	case f.Transfer != "bt709" && !f.hdr():
		return "", unconvertible("transfer", f.Transfer)
	}
	span := "tv"
	if f.FullRange {
		span = "pc"
	}
	from := fmt.Sprintf("setparams=range=%s:colorspace=%s:color_primaries=%s:color_trc=%s", span, f.Matrix, f.Primaries, f.Transfer)
	const to = ",zscale=r=tv:m=bt709:p=bt709:t=bt709"
	switch {
	case from == Tags:
		return "", nil
	case f.hdr():
		return from + fmt.Sprintf(",zscale=t=linear:p=bt709:npl=%d,format=gbrpf32le,tonemap=mobius:param=%v:peak=%.2f:desat=0",
			whiteNits, knee, float64(peakNits)/whiteNits) + to, nil
	case f.Primaries == "bt709": // which every build of ffmpeg can do, while some lack zscale
		return from + ",colorspace=all=bt709:range=tv", nil
	}
	return from + to, nil
}

// Tags is the filter that marks a picture with the colours that a Converter gives it.
const Tags = "setparams=range=tv:colorspace=bt709:color_primaries=bt709:color_trc=bt709"

func unconvertible(what, name string) error {
	return fmt.Errorf("cannot convert colours with the %s %s: set the camera to BT.709, HLG or PQ", what, name)
}
