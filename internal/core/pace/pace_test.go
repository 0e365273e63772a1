package pace_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/pace"
)

const part, segment = 200 * time.Millisecond, 2 * time.Second

// encoder sends video in steps, each late by up to jitter.
type encoder struct {
	pace.Meter
	step, jitter time.Duration
	rng          *rand.Rand
	due, last    time.Time
	media        time.Duration
}

func newEncoder(step, jitter time.Duration, seed uint64) *encoder {
	return &encoder{step: step, jitter: jitter, rng: rand.New(rand.NewPCG(seed, 0)), due: time.Unix(1e9, 0)}
}

// run returns what the meter said after each step.
func (e *encoder) run(length time.Duration, percent int) (said []int) {
	for until := e.due.Add(length); e.due.Before(until); {
		e.due, e.media = e.due.Add(e.step*100/time.Duration(percent)), e.media+e.step
		if at := e.due.Add(time.Duration(e.rng.Int64N(int64(e.jitter) + 1))); at.After(e.last) {
			e.last = at
		}
		e.Note(e.last, e.media)
		said = append(said, e.Slow())
	}
	return said
}

func wantAll(t *testing.T, what string, said []int, least, most int) {
	t.Helper()
	for _, percent := range said {
		if percent < least || percent > most {
			t.Fatalf("%s: the meter said %v, want %d to %d", what, said, least, most)
		}
	}
}

func TestASlowEncoderIsSeenAllTheTime(t *testing.T) {
	for _, step := range []time.Duration{part, segment} {
		for percent, within := range map[int]time.Duration{20: 35 * time.Second, 56: 15 * time.Second, 85: 15 * time.Second, 97: 35 * time.Second} {
			for _, before := range []time.Duration{0, time.Minute} {
				e := newEncoder(step, 50*time.Millisecond, 1)
				e.run(before, 100)
				e.run(within, percent)
				wantAll(t, step.String()+" at a time", e.run(2*time.Minute, percent), percent-2, percent+2)
				e.run(16*time.Second, 100)
				wantAll(t, "it keeps up again", e.run(time.Minute, 100), 0, 0)
			}
		}
	}
}

func TestAnEncoderThatKeepsUpIsNeverSlow(t *testing.T) {
	for seed := range uint64(20) {
		wantAll(t, "parts in bursts", newEncoder(part, 500*time.Millisecond, seed).run(10*time.Minute, 100), 0, 0)
		wantAll(t, "whole segments", newEncoder(segment, 300*time.Millisecond, seed).run(10*time.Minute, 100), 0, 0)
	}
}

func TestAnOutageThatIsOverIsNoSlowness(t *testing.T) {
	e := newEncoder(part, 0, 1)
	for range 3 {
		wantAll(t, "after a drop", e.run(12*time.Second, 100), 0, 0)
		e.due = e.due.Add(5 * time.Second)
	}
	e.Note(e.due, part) // fills a hole
	wantAll(t, "after a late part", e.run(time.Minute, 100), 0, 0)
}
