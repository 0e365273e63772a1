package camera

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A time with no picture proves nothing, since a clip may have been made so. Nor does a complaint of ffmpeg's, which one bad picture brings.
// A clip has lost pictures if it gives none for over leastLoss, although the file has bytes for that time. What is in those bytes does not
// matter. They are packets that do not decode or, where the damage has taken the packets' own headers too, bytes that are in no packet.

const (
	leastLoss = media.PartTime
	// sureLoss is longer than pictures are ever reordered by.
	sureLoss = time.Second
	// noChangeBytes is the most in which a codec says that the last picture stays. Its decoder may give nothing for that.
	noChangeBytes = 8
	// indexBytes is the most that a file's index takes for each packet.
	indexBytes = 32
	// paddedPictures is for how many pictures' time a stream of a constant rate may hold only padding. Its stamps jump where it was spliced.
	paddedPictures = 10
)

// packet is a picture, or a piece of any other track, as a file stores it.
type packet struct {
	stamp    time.Duration
	at, size int64
	// hole is how many bytes just before it are in no packet.
	hole         int64
	picture, key bool
	// decoded is also true of a picture that an edit list leaves out.
	decoded bool
}

// contents is all that ffmpeg finds in a file.
type contents struct {
	packets   []packet // in the order of their bytes
	complaint string
	// lastPlace is the furthest byte at which ffmpeg has said that a packet begins.
	lastPlace int64
}

// checkWhole refuses a file that has lost pictures.
func checkWhole(ctx context.Context, file piece, said container, progress func(time.Duration)) error {
	if file.bytes.Size() == 0 { // a pipe can be read only once
		return nil
	}
	c, err := contentsOf(ctx, file.url, said, progress)
	if err == nil && said.indexed { // a stream may change its codec, which ffprobe does not follow
		err = c.checkDecoded()
	}
	if err == nil && said.format == "mpegts" {
		err = cmp.Or(checkEnds(file.bytes, c), checkCounters(file.bytes, c))
	}
	return cmp.Or(err, c.checkHoles(said.indexed), checkFragments(file.bytes, file.bytes.Size(), c.complaint != ""))
}

// checkDecoded looks for stored pictures that gave none. Those before the first key frame never could, nor those that it is shown after.
func (c contents) checkDecoded() error {
	first := slices.IndexFunc(c.packets, func(p packet) bool { return p.picture && p.key })
	if first < 0 {
		return nil
	}
	var losses int
	var from time.Duration
	for _, p := range c.packets[first:] {
		if lead := c.packets[first].stamp - p.stamp; !p.picture || 0 < lead && lead < sureLoss {
			continue
		}
		lost := !p.decoded && p.size > noChangeBytes
		// A lone packet that gives nothing, and no complaint either, is a second field or a hidden reference.
		if losses > 0 && p.stamp-from > sureLoss && (lost || c.complaint != "") || losses > 2 && p.stamp-from > leastLoss && c.complaint != "" {
			return c.lost(from)
		}
		if p.decoded || lost && losses == 0 {
			from, losses = p.stamp, 0
		}
		if lost {
			losses++
		}
	}
	return nil
}

// checkHoles looks for a step of the stamps across a hole that has room for a picture. Padding is a hole too, but brings no complaint.
func (c contents) checkHoles(indexed bool) error {
	pictures := slices.DeleteFunc(slices.Clone(c.packets), func(p packet) bool { return !p.picture })
	if c.complaint == "" || len(pictures) == 0 {
		return nil
	}
	var bytes, hole int64
	var length time.Duration // without any jump of the stamps
	for i, p := range pictures {
		bytes += p.size
		length += min(max(p.stamp-pictures[max(0, i-1)].stamp, -sureLoss), sureLoss)
	}
	first, last, reached := c.packets[0], c.packets[len(c.packets)-1], pictures[0].stamp
	perSecond := float64(last.at+last.size-first.at) / max(sureLoss, length).Seconds() // with any padding
	if header := int64(indexBytes * len(c.packets)); first.stamp > sureLoss && float64(first.hole-header) > perSecond {
		return c.lost(0)
	}
	room := bytes / int64(len(pictures))
	if !indexed {
		room = paddedPictures * pictures[len(pictures)-1].at / int64(len(pictures))
	}
	var usual time.Duration // the longest step so far
	for _, p := range c.packets[1:] {
		if hole = max(hole, p.hole); !p.picture {
			continue
		}
		if p.stamp-reached > min(sureLoss, usual+leastLoss) && hole > room {
			return c.lost(reached)
		}
		hole, usual, reached = 0, max(usual, p.stamp-reached), max(reached, p.stamp)
	}
	return nil
}

func (c contents) lost(from time.Duration) error {
	return fmt.Errorf("it is damaged, and has lost pictures from %v on: %s", from.Round(media.PartTime), cmp.Or(c.complaint, "they do not decode"))
}

// Some demuxers only warn when they skip.
var skipWords = regexp.MustCompile(`Packet corrupt|edit unit sync lost`)

// contentsOf decodes all of a file, and notes in said where its tracks end.
func contentsOf(ctx context.Context, url string, said container, progress func(time.Duration)) (c contents, _ error) {
	// showall also gives the pictures that a gradual refresh has not yet made whole.
	args := "-threads 0 -skip_loop_filter all -flags2 showall -of compact" +
		" -show_entries packet=stream_index,pts_time,dts_time,duration_time,size,pos,flags:frame=stream_index,pts_time,pkt_pos"
	if said.timesPictures { // so that the container says which are key frames. A parser would go by the damaged bytes.
		args += " -fflags noparse+nofillin"
	}
	if said.format == "mpegts" { // or it would end at a hole of over 64 KiB
		args += " -resync_size 2000000000"
	}
	var skipped string
	p, err := ffmpeg.Probe(ctx, append(strings.Fields(args), url), func(line string) { skipped = cmp.Or(skipped, skipWords.FindString(line)) })
	if err != nil {
		return c, err
	}
	defer p.Close()
	var last packet
	// Some formats give a packet no stamp, and some decoders lose its place. So a picture is known by either.
	stamps, places := map[time.Duration]bool{}, map[int64]bool{}
	for lines := bufio.NewScanner(p.Out); lines.Scan(); {
		line := probed(lines.Text())
		picture := line.field("stream_index") == said.pictureTrack
		if strings.HasPrefix(lines.Text(), "packet|") {
			last = packet{
				stamp: line.time("pts_time", line.time("dts_time", last.stamp)), at: line.number("pos", last.at+last.size), size: line.number("size", 0),
				picture: picture, key: strings.Contains(line.field("flags"), "K"), decoded: strings.Contains(line.field("flags"), "D"),
			}
			track := line.field("stream_index")
			c.lastPlace = max(c.lastPlace, line.number("pos", 0))
			c.packets, said.ends[track] = append(c.packets, last), max(said.ends[track], last.stamp+line.time("duration_time", 0))
			progress(max(0, last.stamp-said.start))
		} else if picture {
			stamps[line.time("pts_time", -1)], places[line.number("pkt_pos", -1)] = true, true
		}
	}
	slices.SortStableFunc(c.packets, func(a, b packet) int { return cmp.Compare(a.at, b.at) })
	var end int64
	for i := range c.packets {
		p := &c.packets[i]
		p.decoded = p.decoded || stamps[p.stamp] || places[p.at]
		p.hole, end = p.at-end, max(end, p.at+p.size)
	}
	if err := p.Wait(); err != nil && (len(c.packets) > 0 || !ffmpeg.Failed(err)) { // unlike ffmpeg, it gives up at a track that it cannot open
		return c, err
	}
	c.complaint = cmp.Or(p.Complaints(), skipped)
	return c, nil
}

// probed is a line of ffprobe's compact format.
type probed string

func (p probed) field(name string) string {
	_, rest, _ := strings.Cut(string(p), "|"+name+"=")
	value, _, _ := strings.Cut(rest, "|")
	return value
}

func (p probed) time(name string, otherwise time.Duration) time.Duration {
	if t, err := time.ParseDuration(p.field(name) + "s"); err == nil {
		return t
	}
	return otherwise
}

func (p probed) number(name string, otherwise int64) int64 {
	if n, err := strconv.ParseInt(p.field(name), 10, 64); err == nil {
		return n
	}
	return otherwise
}
