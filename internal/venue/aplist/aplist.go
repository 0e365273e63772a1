// Package aplist turns a spreadsheet of access points into the radios of a venue file.
//
// A row has an access point's name, and may have a band and BSSIDs. Rows of one name and band are one radio, since an export often has
// a row for each SSID. A radio that the venue already has keeps its name, its id and its rates, so a sheet can be imported again.
package aplist

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// What a new radio is given: a gigabit wire, and the time that beacons leave.
const wireKbps, air = 1_000_000, 0.88

// radio is one band of one access point.
type radio struct {
	ap, band string
	bssids   []string
	line     int
}

// Import returns all of the venue's radios, with those of the sheet added. It fails with every mistake in the sheet.
func Import(v *venue.Venue, file []byte) ([]venue.Link, error) {
	columns, rows, err := readSheet(file)
	if err != nil {
		return nil, err
	}
	var all listing
	var mistakes []error
	for _, r := range rows {
		if err := all.add(columns, r); err != nil {
			mistakes = append(mistakes, fmt.Errorf("line %d: %w", r.line, err))
		}
	}
	if len(mistakes) > 0 {
		return nil, errors.Join(mistakes...)
	} else if len(all.radios) == 0 {
		return nil, errors.New("there is no access point below the headings")
	}
	return all.join(v)
}

var (
	bandForm  = regexp.MustCompile(`(?i)(?:^|[^\d.,])(2[.,]4|24|2|5|6)(?:[.,]0)? ?(?:g|$|\W)`)
	twoBands  = regexp.MustCompile(`(?i)(?:2[.,]4|5) ?(?:g|ghz)? ?(?:[/+&,;|-]|and) ?[256]|ghz +[256]`)
	noBSSID   = regexp.MustCompile(`(?i)^(#?n/a|none|[-–—]+)$`)
	notInName = regexp.MustCompile(`[^a-z0-9._]+`)
	accents   = regexp.MustCompile(`\pM`)
	mangled   = regexp.MustCompile(`(?i)^(\d{1,11}|\d+([.,]\d+)?e\+\d+)$`)
)

// bandIn gives the band that a cell or a heading names, as it ends a radio's name, or nothing.
func bandIn(text string) string {
	if found := bandForm.FindStringSubmatch(text); found != nil {
		return found[1][:1] + "g"
	}
	return ""
}

// slug makes a link's name of any text.
func slug(text string) string {
	plain := accents.ReplaceAllString(norm.NFD.String(strings.ToLower(text)), "")
	return strings.Trim(notInName.ReplaceAllString(plain, "-"), "-._")
}

// listing is the radios of a sheet, in its order.
type listing struct {
	radios  []*radio
	byName  map[string]*radio
	byBSSID map[string]*radio
}

func (r *radio) name() string { return strings.TrimSuffix(slug(r.ap)+"-"+r.band, "-") }

func (l *listing) add(columns []column, r row) error {
	if l.byName == nil {
		l.byName, l.byBSSID = map[string]*radio{}, map[string]*radio{}
	}
	if len(r.cells) > len(columns) && strings.TrimSpace(strings.Join(r.cells[len(columns):], "")) != "" {
		return errors.New("it has more cells than there are headings: put a cell that has the separator in quotes")
	}
	var ap, band string
	byBand := map[string][]string{}
	for i, cell := range r.cells[:min(len(r.cells), len(columns))] {
		switch cell = strings.TrimSpace(cell); {
		case cell == "":
		case columns[i].kind == apName:
			ap = cell
		case columns[i].kind == bandName:
			if band = bandIn(cell); band == "" {
				return fmt.Errorf("the band is %q, want 2.4, 5 or 6", cell)
			} else if twoBands.MatchString(cell) {
				return fmt.Errorf("the band is %q: give each band a row or a column of its own, since each is a radio", cell)
			}
		case columns[i].kind == bssids && !noBSSID.MatchString(cell):
			byBand[columns[i].band] = append(byBand[columns[i].band], strings.FieldsFunc(cell, isSeparator)...)
		}
	}
	if ap == "" {
		return errors.New("the access point has no name: if the cell is merged with the one above, repeat the name")
	} else if len(byBand) == 0 || band != "" && len(byBand[""]) > 0 {
		byBand[band] = append(byBand[band], byBand[""]...)
	}
	for _, each := range []string{"", "2g", "5g", "6g"} {
		if found, listed := byBand[each]; listed && (each != "" || band == "") {
			if err := l.addRadio(&radio{ap: ap, band: each, line: r.line}, found); err != nil {
				return err
			}
		}
	}
	return nil
}

func isSeparator(c rune) bool { return strings.ContainsRune(" \u00a0\n;|/", c) || c == ',' }

func (l *listing) addRadio(r *radio, cells []string) error {
	switch other := l.byName[r.name()]; {
	case slug(r.ap) == "" || !plan.ValidName(r.name()):
		return fmt.Errorf("%q makes no name for a link, which has %s", r.ap, plan.NameRule)
	case other == nil:
		l.byName[r.name()], l.radios = r, append(l.radios, r)
	case !strings.EqualFold(other.ap, r.ap):
		return fmt.Errorf("%q and line %d's %q would both be called %s: rename one", r.ap, other.line, other.ap, r.name())
	default:
		r = other
	}
	for i, cell := range cells {
		mac, is := venue.ParseMAC(cell)
		switch other := l.byBSSID[mac]; {
		case !is && (mangled.MatchString(cell) || mangled.MatchString(strings.Join(cells[i:], ","))):
			return fmt.Errorf("the spreadsheet has turned a BSSID into a number (%s): format that column as text, and fill it in again", strings.Join(cells, ","))
		case !is:
			return fmt.Errorf("%q is no BSSID, want one such as 02:00:00:00:0a:01, or an empty cell", cell)
		case other == nil:
			l.byBSSID[mac], r.bssids = r, append(r.bssids, withColons(mac))
		case other != r:
			return fmt.Errorf("the BSSID %s is also that of %s, on line %d", cell, other.name(), other.line)
		}
	}
	return nil
}

func withColons(mac string) string {
	var pairs []string
	for pair := range slices.Chunk([]byte(mac), 2) {
		pairs = append(pairs, string(pair))
	}
	return strings.Join(pairs, ":")
}

// join finds each radio among the venue's by its name or any BSSID, or gives it the next id.
func (l *listing) join(v *venue.Venue) ([]venue.Link, error) {
	var links []venue.Link
	known, next, bands := map[string]int{}, 0, map[string]int{}
	for _, link := range v.Links {
		if next = max(next, int(link.ID)+1); link.IsRadio() {
			for _, name := range append([]string{link.Name}, link.Aliases...) {
				known[venue.RadioKey(name)] = len(links)
			}
			link.Aliases, links = slices.Clone(link.Aliases), append(links, link)
		}
	}
	for _, r := range l.radios {
		bands[strings.ToLower(r.ap)]++
	}
	matched := map[int]*radio{}
	for _, r := range l.radios {
		names := append([]string{r.name()}, r.bssids...)
		if bands[strings.ToLower(r.ap)] == 1 { // accounting may name the access point alone, which then says which radio it is
			names = append(names, r.ap)
		} else if len(r.bssids) == 0 {
			return nil, fmt.Errorf("line %d: %q has several radios, so each needs its BSSIDs", r.line, r.ap)
		}
		at := -1
		for _, name := range names {
			if i, found := known[venue.RadioKey(name)]; found && at >= 0 && i != at {
				return nil, fmt.Errorf("line %d: %s is both %s and %s of the venue file: take one of those out", r.line, r.name(), links[at].Name, links[i].Name)
			} else if found {
				at = i
			}
		}
		if at < 0 {
			if next > int(topology.MaxWiFiLinkID) {
				return nil, fmt.Errorf("line %d: no id is left for %s, since new ones follow the venue file's highest and end at %d", r.line, r.name(), topology.MaxWiFiLinkID)
			}
			at, links, next = len(links), append(links, venue.Link{Name: r.name(), ID: plan.LinkID(next), Kbps: wireKbps, Air: air}), next+1
		}
		if other := matched[at]; other != nil {
			return nil, fmt.Errorf("line %d: %s and %s are one radio in the venue file, %s: take that out", r.line, other.name(), r.name(), links[at].Name)
		}
		matched[at] = r
		for i, name := range names {
			key := venue.RadioKey(name)
			if _, found := known[key]; !found && i > 0 && key != venue.RadioKey(links[at].Name) {
				links[at].Aliases = append(links[at].Aliases, name)
			}
			known[key] = at
		}
	}
	return links, nil
}
