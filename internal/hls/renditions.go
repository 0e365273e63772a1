package hls

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Rendition is a sound track or captions that a player may choose.
type Rendition struct {
	media.LayoutTrack
	// Folder has its playlist. It is empty for a sound that is inside each variant.
	Folder string
}

// HasChoice tells whether a take with some side tracks has more than its one sound.
func HasChoice(sides media.Tracks) bool { return sides&^media.TracksOf(media.FirstSound) != 0 }

// RenditionsOf lists what there is to choose from in a take. One sound is no choice.
func RenditionsOf(layout media.Layout, folderOf func(track string) string) (all []Rendition) {
	sounds := 0
	for _, t := range layout.Tracks {
		switch track, known := media.ParseTrack(t.Track); {
		case !known || track.IsRung():
		case t.Kind == media.Sound:
			all, sounds = append(all, Rendition{t, folderOf(t.Track)}), sounds+1
		default:
			all = append(all, Rendition{t, folderOf(t.Track)})
		}
	}
	return slices.DeleteFunc(all, func(r Rendition) bool { return r.Kind == media.Sound && sounds == 1 })
}

var characteristics = map[string]string{
	"description": "public.accessibility.describes-video",
	"caption":     "public.accessibility.transcribes-spoken-dialog,public.accessibility.describes-music-and-sound",
}

// writeRenditions returns the attributes by which a variant names their groups.
func writeRenditions(w io.Writer, all []Rendition) (groups string) {
	names := map[[2]string]bool{}
	for _, r := range all {
		kind := map[string]string{media.Sound: "AUDIO", media.Captions: "SUBTITLES"}[r.Kind]
		if group := fmt.Sprintf("%s=%q,", kind, r.Kind); !strings.Contains(groups, group) {
			groups += group
		}
		name := quotable(cmp.Or(r.Label, r.Language, r.Track))
		for names[[2]string{kind, name}] { // players tell them apart by name
			name += " (" + r.Track + ")"
		}
		names[[2]string{kind, name}] = true
		fmt.Fprintf(w, `#EXT-X-MEDIA:TYPE=%s,GROUP-ID=%q,NAME="%s",STABLE-RENDITION-ID=%q,AUTOSELECT=YES`, kind, r.Kind, name, r.Track)
		if r.Language != "" {
			fmt.Fprintf(w, `,LANGUAGE="%s"`, quotable(r.Language))
		}
		if characteristics[r.Role] != "" {
			fmt.Fprintf(w, ",CHARACTERISTICS=%q", characteristics[r.Role])
		}
		if r.Track == media.FirstSound.String() {
			fmt.Fprint(w, ",DEFAULT=YES")
		}
		if r.Folder != "" {
			fmt.Fprintf(w, `,URI="%s/index.m3u8"`, r.Folder)
		}
		fmt.Fprintln(w)
	}
	return groups
}

// quotable replaces what a playlist's strings cannot hold, since they have no escapes.
func quotable(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '"':
			return '\''
		case unicode.IsControl(r) || unicode.IsSpace(r):
			return ' '
		}
		return r
	}, text)
}
