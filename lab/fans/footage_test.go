package fans

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// fansSource says where a part was filmed. Every frame carries it, and all its other bytes follow from it.
type fansSource struct {
	camera string
	run    int
	at     media.Position
	rung   plan.Rung
}

func (s fansSource) anyRung() fansSource { s.rung = 0; return s }

const fansTag, fansFramesInAPart = "|filmed ", 6

// fansNoise has no zero bytes, and so no start code.
var fansNoise = sync.OnceValue(func() []byte {
	noise := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for i := range noise {
		noise[i] |= 0x80
	}
	return noise
})

// frame makes one NAL unit. A key frame is as long as a part's other frames and one more part.
func (h *fansHall) frame(s fansSource, number int) []byte {
	kind, length := byte(0x41), h.ladder[s.rung].Bytes(plan.SegmentTime)/11/fansFramesInAPart-64
	if s.at.Index() == 0 && number == 0 {
		kind, length = 0x65, 7*length
	}
	unit := fmt.Appendf([]byte{kind}, "%s%s %d %d %d %d |", fansTag, s.camera, s.run, s.at, s.rung, number)
	return append(unit, fansNoise()[crc32.ChecksumIEEE(unit)%(1<<20):][:length]...)
}

func fansSourceOf(video []byte) (s fansSource, number int, err error) {
	_, tag, _ := bytes.Cut(video, []byte(fansTag))
	_, err = fmt.Fscan(bufio.NewReaderSize(bytes.NewReader(tag), 64), &s.camera, &s.run, &s.at, &s.rung, &number)
	return s, number, err
}

// part makes the part from a source, as it is at some position of a camera's take or of a replay.
func (h *fansHall) part(s fansSource, at media.Position) []byte {
	track := &fmp4.PartTrack{ID: 1, BaseTime: uint64(at) * fansFramesInAPart * 3000}
	for number := range fansFramesInAPart {
		unit := h.frame(s, number)
		payload := append(binary.BigEndian.AppendUint32(nil, uint32(len(unit))), unit...)
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: 3000, IsNonSyncSample: unit[0] != 0x65, Payload: payload})
	}
	chunk, _ := cmaf.Chunk(s.at, track)
	return chunk
}

type fansChecked struct {
	id     media.ID
	at     media.Position
	length int
	crc    uint32
}

// verify holds what a client was given for so many parts of a take against what the camera sent.
func (h *fansHall) verify(id media.ID, at media.Position, parts int, video []byte) (fansSource, error) {
	key := fansChecked{id, at, len(video), crc32.ChecksumIEEE(video)}
	h.mu.Lock()
	defer h.mu.Unlock()
	if s, known := h.sound[key]; known || h.realVideo {
		return s, nil
	}
	first, _, err := fansSourceOf(video)
	if _, filmed := h.filmed[first.anyRung()]; err != nil || !filmed || first.rung > h.ladder.Top() {
		return first, errors.New("no camera filmed it")
	}
	var want []byte
	for i, s := 0, first; i < parts; i, s.at = i+1, s.at+1 {
		if want = append(want, h.part(s, at+media.Position(i))...); h.short[s.anyRung()] {
			break
		}
	}
	if !bytes.Equal(video, want) {
		return first, fmt.Errorf("its %d bytes are not the camera's %d", len(video), len(want))
	}
	if err := h.reels.place(id, at, first); err != nil {
		return first, err
	}
	h.sound[key] = first
	return first, nil
}

func (h *fansHall) filmedAt(s fansSource) float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.filmed[s.anyRung()]
}

func (h *fansHall) noteShot(s fansShot, confirmed int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reels.confirmed[s] = max(h.reels.confirmed[s], confirmed)
}

// fansCamera is one run of an encoder. It numbers, dates, queues and sends its parts as `kestrel camera` does.
type fansCamera struct {
	stop  func()
	drops chan float64
}

// film starts an encoder. Its seqs go forward from the feed's last take, unless it is given a first one.
func (h *fansHall) film(name string, firstSeq ...int) *fansCamera {
	h.mu.Lock()
	h.runs++
	seq := max(int(time.Since(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))/plan.SegmentTime), h.lastSeq[name]+1)
	s := fansSource{camera: name, run: h.runs, at: media.PositionOf(append(firstSeq, seq)[0], 0)}
	h.mu.Unlock()
	ctx, cancel := context.WithCancel(h.ctx)
	client := ingest.New(h.venueOf(node.EncoderFolder), h.keysOf(node.EncoderFolder).ClientTLS(trust.Origin))
	feed := ingest.Feed{Name: name, Title: name, Inits: slices.Repeat([][]byte{cmaf.MarkSwitchable(cmaftest.Header())}, len(h.ladder))}
	queue, sent := make(chan func(), 3*media.Parts), make(chan struct{})
	c := &fansCamera{stop: func() { cancel(); <-sent }, drops: make(chan float64, 1)}
	h.work.Go(func() {
		defer close(sent)
		defer client.Close()
		for put := range queue {
			if ctx.Err() == nil {
				put()
			}
		}
	})
	h.work.Go(func() {
		defer close(queue)
		var parts []ingest.Part
		post := func(part ingest.Part) {
			parts = append(parts, part)
			if len(queue) == cap(queue) {
				select {
				case <-queue:
				default:
				}
			}
			feed, shot, parts := feed, s.shot(), parts
			queue <- func() {
				if client.PutParts(ctx, feed, shot.seq, parts, len(parts)-1) == nil {
					h.noteShot(shot, len(parts))
				}
			}
		}
		for began, dated := time.Now(), false; sleep.For(ctx, time.Until(began.Add(media.PartTime))) && ctx.Err() == nil; {
			if !dated {
				feed.Dates, dated = feed.Dates.Merge(media.Dates{{Seq: s.at.Seq(), Filmed: media.InstantOf(began)}}), true
			}
			away := 0.0
			select {
			case away = <-c.drops:
			default:
			}
			h.mu.Lock()
			h.filmed[s], h.short[s], h.lastSeq[name] = h.time(began), away > 0, s.at.Seq()
			h.mu.Unlock()
			h.noteShot(s.shot(), 0)
			var part ingest.Part
			for rung := range plan.Rung(len(h.ladder)) {
				part = append(part, h.part(fansSource{name, s.run, s.at, rung}, s.at))
			}
			post(part)
			if began = began.Add(media.PartTime); away > 0 {
				if s.at.Index() < media.Parts-1 {
					post(make(ingest.Part, len(h.ladder)))
				}
				s.at, began, dated = media.PositionOf(s.at.Seq(), media.Parts-1), began.Add(time.Duration(away*float64(time.Second))), false
			}
			if s.at++; s.at.Index() == 0 {
				parts = nil
			}
		}
	})
	return c
}
