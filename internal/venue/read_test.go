package venue

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const typed = `name: Hall # as fans know it
brand:
  accent: "#e30613"
ladder_kbps: [1400]
live_delay_s: 1.5
profiling: true
controllers: [{name: c0, address: "c0:1", peer: "c0:2"}]
origins: [{name: "no", address: "o0:1"}]
links:
  - name: "on"
    id: 16
    kbps: 300000
    public: l0:443
  - {name: "010", id: 9, kbps: 100000, public: "l1:443"}
feeds:
  - name: main
    title: "Camera #2"
    source: rtmp://0.0.0.0:1935
  - {name: side, source: "srt://0.0.0.0:1935"}
# end of venue
`

func loadTyped(t *testing.T, text string) (*Venue, error) {
	path := filepath.Join(t.TempDir(), "venue.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	v, read, err := LoadSource(path)
	if err == nil && !IsWhole(read) {
		t.Errorf("this does not pass for whole: %q", text)
	}
	return v, err
}

func retyped(t *testing.T, from, to string) string {
	if !strings.Contains(typed, from) {
		t.Fatalf("the file has no %q", from)
	}
	return strings.ReplaceAll(typed, from, to)
}

func TestAFileIsReadAsItWasMeant(t *testing.T) {
	want, err := loadTyped(t, typed)
	if err != nil || want.Links[0].Kbps != 300_000 || want.Links[0].ID != 16 || want.Feeds[0].Title != "Camera #2" || want.LiveDelaySeconds != 1.5 || !want.Profiling {
		t.Fatalf("read %+v, %v", want, err)
	}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(typed)
	for _, c := range [][2]string{
		{"300000", `"300000"`}, {"300000", "300_000"}, {"300000", "300000.0"}, {"100000", "1e5"}, {"16", "0x10"}, {"id: 9", "id: 09"},
		{"1.5", "'1.5'"}, {"true", "yes"}, {"true", `"true"`}, {`"no"`, "no"}, {`"on"`, "on"}, {`"010"`, "010"},
		{"\n", "\r\n"}, {"\n", "\r"}, {typed, "\ufeff" + typed}, {typed, wide}, {"feeds:", "revoked:\nfeeds:"}, {"l0:443", "l0:443 #fans\n    ops:"},
		{"name: Hall", "name: &unused 'Hall'"},
		{"id: 9, kbps: 100000", "id: 9, <<: [{kbps: 100000}, {id: 3, kbps: 5}]"}, {"id: 9,", "<<: &self {id: 9, <<: *self},"},
	} {
		if got, err := loadTyped(t, retyped(t, c[0], c[1])); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("with %q it reads %+v, %v", c[1], got, err)
		}
	}
}

func TestWhatWouldBeMisreadIsRefusedWithItsKeyAndCause(t *testing.T) {
	for _, c := range [][3]string{
		{"300000", "300.000", `links[0].kbps: cannot be "300.000": want a whole number with no separator, such as 300000 (line 12)`},
		{"300000", "1000.000", "such as 1000000"},
		{"300000", "300,000", "such as 300000"},
		{"300000", "300 000", "such as 300000"},
		{"300000", "300M", `links[0].kbps: cannot be "300M": want a whole number`},
		{"300000", "1e30", "out of range"},
		{"300000", "300", "links[0].kbps: is 300, which cannot carry the lowest rung"},
		{"100000", "100,000", "links[1].000: no such key: within { } a comma ends a value"},
		{"1400", "1,400", "ladder_kbps[1]: 1,400 is two items"},
		{"1400", "1.400", `ladder_kbps[0]: cannot be "1.400"`},
		{"[1400]", "1400", "ladder_kbps: is not a list"},
		{"16", "010", `links[0].id: cannot be "010": a leading zero makes that 8 in YAML, so write 10 or 8`},
		{"16", "1.5", `links[0].id: cannot be "1.5"`},
		{"16", "-1", `links[0].id: cannot be "-1": it is out of range`},
		{"16", "", "links[0].id: has no value"},
		{"feeds:", "replays_mb: 12.000\nfeeds:", `replays_mb: cannot be "12.000"`},
		{"1.5", "1,5", `live_delay_s: cannot be "1,5": want a number such as 2.5`},
		{"1.5", "NaN", `live_delay_s: cannot be "NaN"`},
		{"1.5", "0", `live_delay_s: cannot be "0"`},
		{"true", "ja", `profiling: cannot be "ja": want true or false`},
		{`"#e30613"`, "#e30613", `brand.accent: has no value, since # starts a comment: put the value in quotes, as in "#e30613"`},
		{`"#e30613"`, "“#e30613”", "brand.accent: is in curly quotes"},
		{"\n  accent: \"#e30613\"", " {accent: #e30613}", "line 2 has a # within { }"},
		{`"Camera #2"`, "Camera #2", `feeds[0].title: would end before "#2"`},
		{`"Camera #2"`, "Camera # 2", `feeds[0].title: would end before "# 2"`},
		{`"Camera #2"`, "Fans #GoHall", `feeds[0].title: would end before "#GoHall"`},
		{`"Camera #2"`, "#2", "feeds[0].title: has no value, since #"},
		{`"Camera #2"`, "!Goal camera", `feeds[0].title: starts with "!Goal"`},
		{`"Camera #2"`, "[Main]", "feeds[0].title: is a list"},
		{`"Camera #2"`, "Goal: north", `line 17 has ": " within a value`},
		{"Hall #", "#", "name: has no value"},
		{"Hall #", "H\xe4ll #", "not in UTF-8"},
		{"id: 16", "id: 16\n    id: 17", "links[0].id: is given twice, first on line 11 (line 12)"},
		{"id: 16", "id:16", "line 11 has no space after its colon"},
		{"name: Hall", "```yaml\nname: Hall", "line 1 is a Markdown fence"},
		{"  accent", "\taccent", "line 3 is indented with a tab"},
		{"    id", "\u00a0\u00a0\u00a0\u00a0id", "line 11 has a no-break space"},
		{"srt://0.0.0.0:1935", "rtsp://0.0.0.0:1935", "feeds[1].source: waits on TCP port 1935, and so does feeds[0].source"},
		{"srt://0.0.0.0:1935", "rtmp://0.0.0.0", "feeds[1].source: waits on TCP port 1935"},
		{"rtmp:", "srt:", "feeds[1].source: waits on UDP port 1935"},
		{"srt://0.0.0.0:1935", "srt://0.0.0.0:90000", "feeds[1].source: has the port 90000"},
		{"srt://0.0.0.0:1935", "0.0.0.0:9000", "feeds[1].source: is not a well-formed URL"},
		{"srt://0.0.0.0:1935", "srt//0.0.0.0:9000", "feeds[1].source: is not a well-formed URL"},
		{"srt://0.0.0.0:1935", "udp:/239.0.0.1:9000", "feeds[1].source: is not a well-formed URL"},
		{"srt://0.0.0.0:1935", "localhost:9000", "feeds[1].source: is not a well-formed URL"},
		{"srt://0.0.0.0:1935", "0.0.0.0:1935/live", "feeds[1].source: is not a well-formed URL"},
		{"srt://0.0.0.0:1935", "srt://:9000", "feeds[1].source: has no host"},
		{"srt://0.0.0.0:1935", "ndi://STUDIO (Camera 1)", "feeds[1].source: starts with ndi://, which ffmpeg cannot read"},
		{"rtmp://0.0.0.0:1935", "/media/goal #final.mp4", `feeds[0].source: would end before "#final.mp4"`},
		{"name: Hall", "name: &Beyond Arena", `name: would lose "&Beyond"`},
		{"o0:1", "C0:2", `origins[0].address's port: is "2", and so is controllers[0].peer's port`},
		{"l0:443", "l0:2\n    address: c0:3", `links[0].public's port: is "2", and so is controllers[0].peer's port`},
		{"c0:1", "0.0.0.0:1", `controllers[0].address: has the host "0.0.0.0"`},
		{"c0:1", "10.0.0.256:1", `has the host "10.0.0.256"`},
		{"c0:1", "c0..hall.example:1", `has the host "c0..hall.example"`},
		{"l0:443", "l0 :443", `links[0].public: has the host "l0 "`},
		{"name: side,", "name: side, host: admin@encoder,", `feeds[1].host: has the host "admin@encoder"`},
		{"name: side,", "name: side, host: 'encoder:22',", `feeds[1].host: has the host "encoder:22"`},
		{typed, strings.ReplaceAll("doors: {address: watch}\n"+typed, ":443", ":8443"), "doors.address: is \"watch\", which means port 443"},
		{"srt://", "srt:/", "feeds[1].source: is not a well-formed URL"},
	} {
		if _, err := loadTyped(t, retyped(t, c[0], c[1])); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q it says: %v\nwant: %s", c[1], err, c[2])
		}
	}
}

// A node must not stop at an upgrade over what an earlier init let through.
func TestANodesFileIsNotRefusedForDoubts(t *testing.T) {
	v, err := Parse([]byte(retyped(t, "300000", "300")))
	if err != nil {
		t.Fatal(err)
	}
	v.Name = "“Hall”"
	text, _ := v.Text()
	if got, err := Parse(text); err != nil || !reflect.DeepEqual(got, v) {
		t.Errorf("read %+v, %v", got, err)
	}
}
