package ffmpeg

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Description is what ffprobe says of a source.
type Description struct {
	Format struct {
		Name string `json:"format_name"`
		extent
	} `json:"format"`
	Tracks     []Track `json:"streams"`
	Programmes []struct {
		Tracks []Track `json:"streams"`
	} `json:"programs"`
	// Packets have a hex dump each, if those were asked for.
	Packets []struct{ Data string }
}

// Track is one of a source's. Names are ffmpeg's.
type Track struct {
	extent
	Index int    `json:"index"`
	Kind  string `json:"codec_type"`
	Codec string `json:"codec_name"`
	// Config is a hex dump of what its decoder is set up with, if -show_data was given.
	Config string `json:"extradata"`
	// The rest is of pictures.
	Width, Height int
	MeanStep      Step   `json:"avg_frame_rate"`
	Step          Step   `json:"r_frame_rate"`
	Reordered     int    `json:"has_b_frames"` // how many its decoder holds back
	FieldOrder    string `json:"field_order"`
	Range         string `json:"color_range"`
	Matrix        string `json:"color_space"`
	Primaries     string `json:"color_primaries"`
	Transfer      string `json:"color_transfer"`
	Disposition   struct {
		Cover int `json:"attached_pic"`
	} `json:"disposition"`
	Tags struct {
		Alpha string `json:"alpha_mode"`
	} `json:"tags"`
}

type extent struct {
	Start  Seconds `json:"start_time"`
	Length Seconds `json:"duration"`
}

// Seconds is 0 if it is not known.
type Seconds time.Duration

// UnmarshalText takes a number of seconds.
func (s *Seconds) UnmarshalText(text []byte) error {
	d, _ := time.ParseDuration(string(text) + "s")
	*s = Seconds(d)
	return nil
}

// Step is the time for one picture, or 0 if that is not known.
type Step time.Duration

// UnmarshalText takes a rate, as a fraction.
func (s *Step) UnmarshalText(text []byte) error {
	var pictures, seconds int64
	_, err := fmt.Sscanf(string(text), "%d/%d", &pictures, &seconds)
	if pictures > 0 {
		*s = Step(seconds * int64(time.Second) / pictures)
	}
	return err
}

const described = "-of json -show_entries format=format_name,start_time,duration:stream_disposition=attached_pic:stream_tags=alpha_mode:" +
	"stream=index,codec_type,codec_name,extradata,width,height,start_time,duration,avg_frame_rate,r_frame_rate,has_b_frames,field_order,color_range,color_space,color_primaries,color_transfer"

// Describe has ffprobe open a source with some options. It gets stdin as In.
func Describe(ctx context.Context, input []string, stdin []byte) (d Description, err error) {
	err = ask(ctx, slices.Concat(strings.Fields(described), input), stdin, &d)
	return d, err
}

// PlayTime is for how long the pictures at the start of a stream play, or its sound if it has none, without gaps and jumps. It is 0 if that cannot be told.
// It also names the format.
func PlayTime(ctx context.Context, start []byte) (sum time.Duration, format string) {
	const longestStep = time.Second
	type packet struct {
		Stamp Seconds `json:"pts_time"`
	}
	var found struct {
		Description
		Packets []packet
	}
	for _, track := range []string{"V:0", "a:0"} {
		if len(found.Tracks) == 0 {
			_ = ask(ctx, strings.Fields("-of json -show_entries packet=pts_time:stream=index:format=format_name -select_streams "+track+" "+In), start, &found) // it ends anywhere
		}
	}
	slices.SortFunc(found.Packets, func(a, b packet) int { return cmp.Compare(a.Stamp, b.Stamp) })
	for i := 1; i < len(found.Packets); i++ {
		if step := time.Duration(found.Packets[i].Stamp - found.Packets[i-1].Stamp); step <= longestStep {
			sum += step
		}
	}
	return sum, found.Format.Name
}

// Pictures gives the offset of each picture at the start of a stream with no stamps, which is opened with some options, and the
// time that ffmpeg counts for one. It also names the format, if it knows that.
func Pictures(ctx context.Context, start []byte, options []string) (offsets []int, step time.Duration, format string) {
	var found struct {
		Description
		Packets []struct {
			Offset int     `json:"pos,string"`
			Length Seconds `json:"duration_time"`
		}
	}
	args := slices.Concat(options, strings.Fields("-of json -show_entries packet=pos,duration_time:format=format_name -select_streams V:0 "+In))
	_ = ask(ctx, args, start, &found) // it ends anywhere
	for _, p := range found.Packets {
		offsets, step = append(offsets, p.Offset), cmp.Or(time.Duration(p.Length), step)
	}
	return offsets, step, found.Format.Name
}

func ask(ctx context.Context, args []string, stdin []byte, answer any) error {
	p, err := Probe(ctx, args, nil)
	if err != nil {
		return err
	}
	defer p.Close()
	go func() {
		_, _ = p.In.Write(stdin) // it stops reading when it has enough
		_ = p.In.Close()
	}()
	err = json.NewDecoder(p.Out).Decode(answer)
	_, _ = io.Copy(io.Discard, p.Out) // so that it never waits to write
	return cmp.Or(p.Wait(), err)
}
