package camera

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
)

// quickBytes is how much of a looped file is searched for joined ones before it starts. The rest is searched while it plays.
const quickBytes = 256 << 20

var errMorePieces = errors.New("more files are joined to it, so it starts again")

// loopedFile plays over and over.
type loopedFile struct {
	name     string
	within   int64       // as in readPieces
	searched os.FileInfo // as it was when all of it was, or nil
	refusal  error       // what that search found
}

func loopInput(name string) input { return (&loopedFile{name: name, within: quickBytes}).input() }

func (l *loopedFile) input() input {
	return input{looped: true, decode: func(ctx context.Context, d *decode.Decoder) error {
		return readPieces(l.name, l.within, func(pieces []piece) error { return l.decode(ctx, d, pieces) })
	}}
}

func (l *loopedFile) decode(ctx context.Context, d *decode.Decoder, pieces []piece) error {
	var searching sync.WaitGroup
	defer searching.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	info, err := os.Stat(l.name)
	if err != nil {
		return err
	}
	if l.searched == nil || l.searched.Size() != info.Size() || !l.searched.ModTime().Equal(info.ModTime()) {
		quick := info.Size() <= l.within
		searching.Go(func() {
			if err := l.search(ctx, info, len(pieces)); err != nil {
				end(err)
			}
		})
		if quick {
			searching.Wait()
		}
	} else if l.refusal != nil {
		return l.refusal
	}
	err = loopPieces(ctx, d, pieces)
	return cmp.Or(context.Cause(ctx), err)
}

// search goes through all of a file that is playing as so many pieces.
func (l *loopedFile) search(ctx context.Context, info os.FileInfo, playing int) error {
	return readPieces(l.name, math.MaxInt64, func(pieces []piece) error {
		if len(pieces) != playing {
			l.within = math.MaxInt64
			return errMorePieces
		}
		err := eachPiece(pieces, func(i int) error { return checkStrays(ctx, pieces[i]) })
		if ctx.Err() == nil {
			l.searched, l.refusal = info, err
		}
		return err
	})
}

func loopPieces(ctx context.Context, d *decode.Decoder, pieces []piece) (err error) {
	if first := pieces[0]; len(pieces) == 1 && first.splits() {
		return d.Loop(ctx, first.bytes)
	} else if len(pieces) == 1 {
		return d.LoopInput(ctx, []string{"-i", first.url})
	}
	for err == nil && ctx.Err() == nil {
		err = playPieces(ctx, d, pieces)
		d.EndFile(ctx)
	}
	return err
}
