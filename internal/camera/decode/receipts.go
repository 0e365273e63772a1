package decode

import (
	"io"
	"slices"
	"sync"
	"time"
)

// A source's first pictures wait while it is tried and ffmpeg starts, and far longer on a machine that is short of processor time. But each was
// filmed before its bytes came. MPEG-TS and FLV show their stamps without being decoded, so that holds however late they are encoded.

const (
	// keptReceipts is 20 s at 60 pictures a second, which reaches the first key frame.
	keptReceipts = 1200
	// receiptStep is the longest step of the stamps that cannot be a jump which matters.
	receiptStep = 2 * sureStep
	// receiptJitter is how much later than the promptest a picture may come, and still be prompt.
	receiptJitter = 32 * time.Millisecond
)

// Receipts has when a live source's first pictures came. It is safe for concurrent use.
type Receipts struct {
	mu       sync.Mutex
	pictures []receipt
	first    *time.Duration // the stamp of the first that is shown
}

type receipt struct {
	stamp time.Duration // at which it is decoded
	came  time.Time
}

// of gives what to call with each stamp that has just been read from a stream.
func (r *Receipts) of(stream io.Reader) func(time.Duration) {
	came := time.Now
	if tried, ok := stream.(*replay); ok {
		came = tried.came
	}
	return func(stamp time.Duration) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.pictures) < keptReceipts {
			r.pictures = append(r.pictures, receipt{stamp, came()})
		}
	}
}

// Begin gives the stamp of the first picture that is shown.
func (r *Receipts) Begin(stamp time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.first = &stamp
}

// Filmed is the latest at which that picture can have been filmed, or zero if that is not known. It is prompt if the pictures have kept to that for
// cadenceTime, so that they were no store.
func (r *Receipts) Filmed() (by time.Time, prompt bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	run := r.run()
	zero := func(p receipt) time.Time { return p.came.Add(*r.first - p.stamp) }
	if len(run) == 0 {
		return by, false
	}
	by = zero(slices.MinFunc(run, func(a, b receipt) int { return zero(a).Compare(zero(b)) }))
	run = slices.DeleteFunc(slices.Clone(run), func(p receipt) bool { return zero(p).Sub(by) > receiptJitter })
	return by, run[len(run)-1].stamp-run[0].stamp >= cadenceTime
}

// run gives the pictures whose stamps run on from the first that is shown. One before it may be from before a loss that the stamps hide.
func (r *Receipts) run() []receipt {
	from := slices.IndexFunc(r.pictures, func(p receipt) bool { return r.first != nil && p.stamp >= *r.first })
	if from < 0 || r.pictures[from].stamp-*r.first > receiptStep {
		return nil
	}
	to := from + 1
	for ; to < len(r.pictures); to++ {
		if step := r.pictures[to].stamp - r.pictures[to-1].stamp; step < 0 || step > receiptStep {
			break
		}
	}
	return r.pictures[from:to]
}
