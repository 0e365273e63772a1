package aplist_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/kestrel-fabric/kestrel/deploy"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/internal/venue/aplist"
)

func imported(v *venue.Venue, sheet string) string {
	radios, err := aplist.Import(v, []byte(sheet))
	if err != nil {
		return err.Error()
	}
	var b strings.Builder
	_ = aplist.Print(&b, radios)
	return b.String()
}

func TestASheetGivesTheSameRadiosHoweverItWasSaved(t *testing.T) {
	const want = `  - { name: "sud-1-2g", id: 0, kbps: 1000000, air: 0.88, aliases: ["02:00:00:00:0a:01"] }
  - { name: "sud-1-5g", id: 1, kbps: 1000000, air: 0.88, aliases: ["02:00:00:00:0a:11", "02:00:00:00:0a:12"] }
`
	const tabs = "Name\tBand\tBSSID\r\nSüd 1\t2.4\t02:00:00:00:0a:01\r\nSüd 1\t5\t02:00:00:00:0a:11 02:00:00:00:0a:12\r\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(tabs)
	for name, sheet := range map[string]string{
		"tabs":                tabs,
		"UTF-16":              wide,
		"an old Mac":          strings.ReplaceAll(tabs, "\r\n", "\r"),
		"Windows' code page":  strings.ReplaceAll(tabs, "ü", "\xfc"),
		"a mark and a title":  "\ufeffThe \"new\" stand,,,\n,,,\nAP Name, Radio, BSSIDs,\nSüd 1, 2.4 GHz, 0200.0000.0A01,\n,,,\nSüd 1,5GHz,\"02-00-00-00-0A-11,\n020000000a12\",\n",
		"semicolons":          "sep=;\nName;Notes, if any;Band;BSSID\nSüd 1;a, b;2,4 GHz;02:00:00:00:0a:01\nSüd 1;;5;02:00:00:00:0a:11,02:00:00:00:0a:12",
		"a row for each SSID": "SSID name,AP name,Band,BSSID\nfans,Süd 1,2.4,02:00:00:00:0a:01\nfans,Süd 1,5,02:00:00:00:0a:11\nstaff,SÜD 1,5,02:00:00:00:0a:12\nstaff,Süd 1,5,02:00:00:00:0a:12\n",
		"wrapped headings":    "\"AP\nname\",\"Band\n(GHz)\",BSSID\nSüd 1,2.4,02:00:00:00:0a:01\nSüd 1,5,02:00:00:00:0a:11 02:00:00:00:0a:12\n",
		"headings repeated":   strings.Replace(tabs, "\r\nSüd 1\t5", "\r\nName\tBand\tBSSID\r\nSüd 1\t5", 1),
		"slots and counts":    "Name,Band,Radio,BSSID,BSSID count\nSüd 1,2.4,0,02:00:00:00:0a:01,1\nSüd 1,5,2,02:00:00:00:0a:11 02:00:00:00:0a:12,2\n",
		"a band that is off":  "Name,BSSID 2.4,BSSID 5,BSSID 6\nSüd 1,02:00:00:00:0a:01,02:00:00:00:0a:11 02:00:00:00:0a:12,N/A\n",
		"a column for a band": "Name,MAC address,BSSID (2.4 GHz),5 GHz BSSID,6GHz radio MAC\nSüd 1,02:00:00:00:00:99,02:00:00:00:0a:01,02:00:00:00:0a:11;02:00:00:00:0a:12,\n",
	} {
		if got := imported(&venue.Venue{}, sheet); got != want {
			t.Errorf("%s:\n%s", name, got)
		}
	}
}

func TestEachMistakeIsNamedWithItsLine(t *testing.T) {
	for sheet, want := range map[string]string{
		"PK\x03\x04":                                 "save the sheet as CSV",
		"":                                           "no line has the headings",
		"east-1,02:00:00:00:0a:01":                   "no line has the headings",
		"Name,BSSID\n":                               "no access point",
		"Name,BSSID\na,2.00E+10":                     "line 2: the spreadsheet has turned a BSSID into a number",
		"Name;BSSID\na;2,00E+10":                     "line 2: the spreadsheet has turned a BSSID into a number",
		"Name,BSSID\na,20000000101":                  "line 2: the spreadsheet has turned a BSSID into a number",
		"Title\n\nName,BSSID\na,\nb,tbd":             `line 5: "tbd" is no BSSID`,
		"Name,BSSID\n,02:00:00:00:0a:01":             "line 2: the access point has no name",
		"Name,Band\na,60 GHz":                        `line 2: the band is "60 GHz"`,
		"Name,Band\na,2.4/5 GHz":                     "give each band a row",
		"Name,Band\na,5 GHz + 6 GHz":                 "give each band a row",
		"Name,BSSID\na,2.1E+10":                      "a number (2.1E+10):",
		"Name,Band\na,2.4\na,5":                      "each needs its BSSIDs",
		"Name,Notes\na,b,c":                          "line 2: it has more cells",
		"Name,Notes\na,\"b\nc,d":                     "line 2",
		"Name\nEast 1\nEast/1":                       `line 3: "East/1" and line 2's "East 1" would both be called east-1`,
		"Name\n東":                                    "makes no name for a link",
		"Name,BSSID\na,02000000aa01\nb,02000000aa01": "line 3: the BSSID 02000000aa01 is also that of a, on line 2",
	} {
		if got := imported(&venue.Venue{}, sheet); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", sheet, got, want)
		}
	}
}

func TestImportingAgainKeepsEveryRadiosNameIDAndRates(t *testing.T) {
	v := &venue.Venue{Links: []venue.Link{
		{Name: "old-name", ID: 3, Kbps: 500_000, Air: 0.7, Aliases: []string{"0200.0000.0A01"}},
		{Name: "unlisted", ID: 4, Kbps: 500_000, Air: 0.7},
		{Name: "cellular", ID: 9, Kbps: 500_000, Subnets: []string{"0.0.0.0/0"}},
	}}
	const want = `  - { name: "old-name", id: 3, kbps: 500000, air: 0.7, aliases: ["0200.0000.0A01", "02:00:00:00:0a:02", "East 1"] }
  - { name: "unlisted", id: 4, kbps: 500000, air: 0.7, aliases: [] }
  - { name: "east-2", id: 10, kbps: 1000000, air: 0.88, aliases: [] }
`
	if got := imported(v, "Name,BSSID\nEAST-2,\nEast 1,02:00:00:00:0a:01 02:00:00:00:0a:02"); got != want {
		t.Errorf("got\n%s", got)
	}
}

func TestAVenueFileTakesWhatIsPrinted(t *testing.T) {
	const ap = `Gate "7", #2 \ {north}`
	lines := imported(&venue.Venue{Links: []venue.Link{{ID: 1}}}, "Name\n\"Gate \"\"7\"\", #2 \\ {north}\"\n007")
	text := strings.Replace(string(deploy.VenueFile), "\nlinks:\n", "\nlinks:\n"+lines, 1)
	path := filepath.Join(t.TempDir(), "venue.yaml")
	if err := os.WriteFile(path, []byte(strings.Replace(text, "\n  subnets: []", "\n  subnets: [10.30.0.0/16]", 1)), 0o600); err != nil {
		t.Fatal(err)
	}
	v, _, err := venue.LoadSource(path)
	if err != nil {
		t.Fatal(err)
	}
	if v.Links[0].Name != "gate-7-2-north" || v.Links[0].Aliases[0] != ap || v.Links[1].Name != "007" {
		t.Errorf("got %+v", v.Links[:2])
	}
}
