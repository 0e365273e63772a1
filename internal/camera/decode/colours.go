package decode

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
)

const levels = 256

// colourTable gives what some of ffmpeg's filters make of every colour: by U, then the resulting Y, U or V, then V, then Y.
//
// Tone mapping works in floating point, and takes longer for an HD picture than that lasts. But there are only as many
// colours as eight such pictures have pixels. So ffmpeg maps each of them once, and pictures are looked up.
type colourTable [levels][3][levels * levels]byte

// colourTables are shared by all feeds and kept, by their filters. Each takes 50 MB.
var colourTables sync.Map

// filling is held while a table is made, so that cameras that come together make it once.
var filling sync.Mutex

func colourTableFor(ctx context.Context, filters string) (*colourTable, error) {
	if table, ok := colourTables.Load(filters); ok {
		return table.(*colourTable), nil
	}
	filling.Lock()
	defer filling.Unlock()
	if table, ok := colourTables.Load(filters); ok {
		return table.(*colourTable), nil
	}
	mapper, err := startFilters(ctx, Size{levels, levels}, "yuv444p", filters)
	if err != nil {
		return nil, err
	}
	defer mapper.Close()
	var ys, vs [levels * levels]byte
	for i := range ys {
		ys[i], vs[i] = byte(i%levels), byte(i/levels)
	}
	table := new(colourTable)
	for u := range table {
		_, err = mapper.In.Write(slices.Concat(ys[:], bytes.Repeat([]byte{byte(u)}, len(ys)), vs[:]))
		for plane := 0; plane < len(table[u]) && err == nil; plane++ {
			_, err = io.ReadFull(mapper.Out, table[u][plane][:])
		}
		if err != nil {
			return nil, cmp.Or(mapper.Wait(), err)
		}
	}
	colourTables.Store(filters, table)
	return table, nil
}

// apply changes a picture in place. Each square of four pixels shares a U and a V, which go by its mean Y.
// The race detector would make it too slow for a live feed. It still sees the picture where that is read and written whole.
//
//go:norace
func (t *colourTable) apply(picture []byte, size Size) {
	width, pixels := size.Width, size.Width*size.Height
	for row := range size.Height / 2 {
		upper, lower := picture[2*row*width:][:width], picture[(2*row+1)*width:][:width]
		us, vs := picture[pixels+row*width/2:][:width/2], picture[pixels*5/4+row*width/2:][:width/2]
		for i, u := range us {
			planes, v := &t[u], uint16(vs[i])*levels
			a, b, c, d := uint16(upper[2*i]), uint16(upper[2*i+1]), uint16(lower[2*i]), uint16(lower[2*i+1])
			upper[2*i], upper[2*i+1], lower[2*i], lower[2*i+1] = planes[0][v+a], planes[0][v+b], planes[0][v+c], planes[0][v+d]
			mean := v + (a+b+c+d+2)/4
			us[i], vs[i] = planes[1][mean], planes[2][mean]
		}
	}
}
