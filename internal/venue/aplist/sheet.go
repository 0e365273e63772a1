package aplist

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// column says what the cells under one heading are.
type column struct {
	kind kind
	band string // of a column of BSSIDs that is for one band
}

type kind int

const (
	ignored kind = iota
	apName
	bssids
	bandName
)

// row is a line of the sheet below its headings.
type row struct {
	line  int
	cells []string
}

var (
	notWord      = regexp.MustCompile(`[^a-z0-9]+`)
	nameHeadings = []string{"ap", "apname", "accesspoint", "accesspointname", "devicename", "hostname", "name"} // the surest first
	// An access point's own "MAC address" is that of its wire, which accounting does not give for a radio.
	bssidHeading = regexp.MustCompile(`bssid|radio.*mac|mac.*radio`)
	countHeading = regexp.MustCompile(`count|number`)
	bandHeading  = regexp.MustCompile(`^(radio|radioband|band|frequency|frequencyband)(ghz)?$`)
	lineEnds     = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// columnsOf has no result for a line that is not the headings.
func columnsOf(headings []string) []column {
	columns, words := make([]column, len(headings)), make([]string, len(headings))
	for i, heading := range headings {
		switch words[i] = notWord.ReplaceAllString(strings.ToLower(heading), ""); {
		case bssidHeading.MatchString(words[i]) && !countHeading.MatchString(words[i]):
			columns[i] = column{bssids, bandIn(heading)}
		case bandHeading.MatchString(words[i]):
			columns[i].kind = bandName
		}
	}
	isBand := func(word string) bool { return strings.Contains(word, "band") && bandHeading.MatchString(word) }
	for i, word := range words { // beside a band, a radio is a slot's number, and a frequency is a channel's
		if columns[i].kind == bandName && !isBand(word) && slices.ContainsFunc(words, isBand) {
			columns[i].kind = ignored
		}
	}
	for _, heading := range nameHeadings {
		if at := slices.Index(words, heading); at >= 0 {
			columns[at].kind = apName
			return columns
		}
	}
	return nil
}

// decode takes what spreadsheets write: UTF-8 or UTF-16 with a mark, UTF-8 with none, or else Windows' Western code page.
func decode(file []byte) (string, error) {
	if bytes.HasPrefix(file, []byte("PK\x03\x04")) || bytes.HasPrefix(file, []byte("\xd0\xcf\x11\xe0")) {
		return "", errors.New("this is a workbook: save the sheet as CSV")
	}
	unmarked := charmap.Windows1252.NewDecoder()
	if utf8.Valid(file) {
		unmarked = unicode.UTF8.NewDecoder()
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(unmarked), file)
	return lineEnds.Replace(string(text)), err
}

// readSheet finds the headings, below any title, and the separator with which they are found.
func readSheet(file []byte) ([]column, []row, error) {
	text, err := decode(file)
	if err != nil {
		return nil, nil, err
	}
	for at, rest := 0, text; rest != ""; at++ {
		var columns []column
		var comma rune
		for _, try := range ",;\t" {
			headings, _ := newReader(rest, try).Read() // a title need not be CSV, and a heading may have several lines
			if found := columnsOf(headings); len(found) > len(columns) {
				columns, comma = found, try
			}
		}
		if columns != nil {
			rows, err := readRows(strings.Repeat("\n", at)+rest, comma)
			if err != nil {
				return nil, nil, err
			}
			headings := rows[0].cells // which a report repeats on each page
			return columns, slices.DeleteFunc(rows, func(r row) bool { return slices.Equal(r.cells, headings) }), nil
		}
		_, rest, _ = strings.Cut(rest, "\n")
	}
	return nil, nil, errors.New(`no line has the headings: call the access points' column "Name", and any others "Band" and "BSSID"`)
}

func newReader(text string, comma rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = comma, -1, comma != '\t'
	return r
}

func readRows(text string, comma rune) (rows []row, err error) {
	for r := newReader(text, comma); ; {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, fmt.Errorf("%w: put such a cell in quotes, and double the quotes in it", err)
		}
		if line, _ := r.FieldPos(0); strings.TrimSpace(strings.Join(cells, "")) != "" {
			rows = append(rows, row{line, cells})
		}
	}
}
