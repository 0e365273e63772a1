// Package cea608 decodes the first channel of line 21 captions, CC1, into the text that is on the screen. It keeps the words and their
// rows, and drops colours and indents.
package cea608

import "strings"

const rows, columns = 15, 32

type screen [rows][columns]rune

// Decoder takes a stream's pairs of bytes in the order in which their pictures are shown. The zero value is ready for use.
type Decoder struct {
	shown, hidden screen
	row, column   int
	popOn         bool
	rollUp        int     // how many rows, in that style
	foreign       bool    // the characters that come are CC2's, or a text service's
	text          bool    // the latter, until a command of captions
	last          [2]byte // a command that may come once more
}

// The characters that are not ASCII's, by their codes.
var (
	basic    = map[byte]rune{0x2a: 'á', 0x5c: 'é', 0x5e: 'í', 0x5f: 'ó', 0x60: 'ú', 0x7b: 'ç', 0x7c: '÷', 0x7d: 'Ñ', 0x7e: 'ñ', 0x7f: '█'}
	special  = []rune("®°½¿™¢£♪à èâêîôû")
	extended = [2][]rune{[]rune("ÁÉÓÚÜü‘¡*’—©℠•“”ÀÂÇÈÊËëÎÏïÔÙùÛ«»"), []rune(`ÃãÍÌìÒòÕõ{}\^_|~ÄäÖöß¥¤¦ÅåØø┌┐└┘`)}
	// rowOf goes by the low three bits of a preamble's first byte, and bit 5 of its second.
	rowOf = [16]int{10, 10, 0, 1, 2, 3, 11, 12, 13, 14, 4, 5, 6, 7, 8, 9}
)

// Data takes a picture's cc_data, as in ATSC A/53: three bytes for each pair, of which the first says whose it is.
func (d *Decoder) Data(data []byte) {
	const kindBits, validFirstField, parity = 0x07, 0x04, 0x80
	for ; len(data) >= 3; data = data[3:] {
		if data[0]&kindBits == validFirstField {
			d.pair(data[1]&^parity, data[2]&^parity)
		}
	}
}

func (d *Decoder) pair(a, b byte) {
	const secondChannel = 0x08
	pair := [2]byte{a, b}
	switch {
	case pair == [2]byte{}:
	case a >= 0x20 && !d.foreign && !d.text:
		d.last = [2]byte{}
		d.character(a)
		d.character(b)
	case a < 0x10 || a >= 0x20 || pair == d.last:
		d.last = [2]byte{}
	default:
		if d.last, d.foreign = pair, a&secondChannel != 0; !d.foreign {
			d.code(a, b)
		}
	}
}

func (d *Decoder) code(a, b byte) {
	switch {
	case a == 0x14 && b>>4 == 2:
		d.command(b)
	case d.text, b < 0x20:
	case b >= 0x40:
		d.moveTo(rowOf[a&7<<1|b>>5&1])
		if d.column = 0; b&0x10 != 0 {
			d.column = int(b&0x0e) * 2
		}
	case a == 0x11 && b < 0x30: // a change of style takes a place
		d.write(' ')
	case a == 0x11:
		d.write(special[b&0x0f])
	case a == 0x12, a == 0x13: // which follows a plain character for older sets
		d.column = max(0, d.column-1)
		d.write(extended[a&1][b&0x1f])
	case a == 0x17 && b <= 0x23:
		d.column = min(d.column+int(b&3), columns-1)
	}
}

func (d *Decoder) command(code byte) {
	const (
		loadHidden, backspace, eraseRest, rollUp2, rollUp4, paintOn = 0x20, 0x21, 0x24, 0x25, 0x27, 0x29
		restartText, resumeText                                     = 0x2a, 0x2b
		eraseShown, newLine, eraseHidden, flip                      = 0x2c, 0x2d, 0x2e, 0x2f
	)
	switch {
	case code == loadHidden, code == paintOn:
		d.popOn, d.rollUp, d.text = code == loadHidden, 0, false
	case rollUp2 <= code && code <= rollUp4:
		if d.rollUp == 0 {
			d.shown, d.hidden, d.row, d.column = screen{}, screen{}, rows-1, 0
		}
		d.popOn, d.rollUp, d.text = false, int(code-rollUp2)+2, false
	case code == restartText, code == resumeText:
		d.text = true
	case code == eraseShown:
		d.shown = screen{}
	case code == eraseHidden:
		d.hidden = screen{}
	case code == flip:
		d.shown, d.hidden, d.popOn, d.rollUp, d.text = d.hidden, d.shown, true, 0, false
	case d.text:
	case code == backspace:
		d.column = max(0, d.column-1)
		d.written()[d.row][d.column] = 0
	case code == eraseRest:
		clear(d.written()[d.row][d.column:])
	case code == newLine && d.rollUp > 0:
		was, top := d.shown, max(0, d.row+1-d.rollUp)
		d.shown, d.column = screen{}, 0
		copy(d.shown[top:d.row], was[top+1:])
	}
}

// moveTo takes rows that roll up along.
func (d *Decoder) moveTo(row int) {
	if was := d.shown; d.rollUp > 0 && row != d.row {
		d.shown = screen{}
		for up := range min(d.rollUp, row+1, d.row+1) {
			d.shown[row-up] = was[d.row-up]
		}
	}
	d.row = row
}

func (d *Decoder) written() *screen {
	if d.popOn {
		return &d.hidden
	}
	return &d.shown
}

func (d *Decoder) character(code byte) {
	if r, ok := basic[code]; ok {
		d.write(r)
	} else if code >= ' ' {
		d.write(rune(code))
	}
}

// write replaces the last character of a row that is full.
func (d *Decoder) write(r rune) {
	at := min(d.column, columns-1)
	d.written()[d.row][at], d.column = r, at+1
}

// Text is what the screen shows: a line for each row that has any.
func (d *Decoder) Text() string {
	var lines []string
	for _, row := range d.shown {
		if words := strings.FieldsFunc(string(row[:]), func(r rune) bool { return r == 0 || r == ' ' }); len(words) > 0 {
			lines = append(lines, strings.Join(words, " "))
		}
	}
	return strings.Join(lines, "\n")
}
