package edge

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
)

// longestGap is how long a response waits for its next piece. HLS has a server hold a request for three segments' time at most.
const longestGap = 3 * plan.SegmentTime

var errCutShort = errors.New("the response was cut short")

// stockConn is the conn to a stock player: one HTTP connection, which carries one response at a time.
//
// Any call on an http.ResponseWriter may wait for the player: the first write, for one, reads the rest of the request.
// So the tick only leaves pieces here, and the handler's own goroutine writes them, holding no lock. They count as
// unsent from the moment they are left, so a handler that is stuck is left no more than a socket would be.
type stockConn struct {
	socket *socket
	link   *link // the socket's, or another shard of that
	viewer plan.ViewerID
	path   *stock.Conn
	wake   chan struct{} // holds a token when there may be news for the handler

	// The link's lock guards these.
	pieces     []*proto.Piece
	unfinished bool // a body has begun, and has not all been written
	closed     bool
	silent     bool // as the last download
	// sound came with a part's first slice, and goes with its last. Shaka takes an answer's first time stamp for the picture's.
	sound []proto.Side
}

func (c *stockConn) signal() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *stockConn) send(send core.Send) {
	if send.Restart && c.socket.bbr {
		_ = c.socket.Use(rawsock.FD.RestartBBR) // a connection that cannot is only slower now and then
	}
	for _, m := range send.Messages {
		sent := m.(*proto.Piece) // which is good only in this tick
		piece := &proto.Piece{Slices: sent.Slices, Video: sent.Video}
		if sent.Slices&1 != 0 && !c.silent {
			c.sound = slices.Clone(sent.Sides)
		}
		if sent.Slices>>(media.SlicesPerPart-1) != 0 {
			piece.Sides, c.sound = c.sound, nil
		}
		c.pieces, c.unfinished = append(c.pieces, piece), true
		c.socket.promise(piece.MediaBytes())
	}
	c.signal()
}

func (c *stockConn) poll() (pathrate.Reading, error) { return c.socket.poll() }

// close keeps the connection for the player's next request, unless a body is unfinished. A reset would also drop what the player has yet
// to read, and ffmpeg never recovers from half a part. So there is one only if video is still waiting for the wire.
func (c *stockConn) close() {
	if !c.closed && c.unfinished {
		if c.socket.sentAll() {
			_ = c.socket.Close()
		} else {
			c.socket.abort()
		}
	}
	c.closed = true
	c.signal()
}

// closeStock ends the path of a connection, if it has one. It needs the lock.
func (l *link) closeStock(s *socket) {
	if c := s.stock; c != nil {
		l.core.Closed(c.path.Path)
		c.close()
	}
}

// endStock is closeStock for a caller that has no lock, and a socket that has a stockConn.
func (s *socket) endStock() {
	l := s.stock.link
	l.tell(func(time.Duration) { l.closeStock(s) })
}

// respond writes the pieces of so many parts as they come. If it has written nothing, it fails with stock.ErrNoSegment.
// So it does for a part after the end of a short segment, which a playlist has hinted at. Shaka would count that, and skip the next key frame.
func (l *link) respond(ctx context.Context, w http.ResponseWriter, c *stockConn, parts int) error {
	gap := time.NewTimer(longestGap)
	defer gap.Stop()
	wrote := false
	for left := parts * media.SlicesPerPart; left > 0; {
		var pieces []*proto.Piece
		var over, begun bool
		var rung plan.Rung
		select {
		case <-c.wake:
		case <-gap.C:
			over = !ask(l, func(time.Duration) bool { return c.path.Unread() }) // or else the core closes it in the end
			gap.Reset(longestGap)
		case <-ctx.Done():
			over = true
		}
		l.tell(func(time.Duration) {
			if over = over || c.closed; over {
				l.closeStock(c.socket)
			}
			pieces, c.pieces, begun, rung = c.pieces, nil, c.unfinished, c.path.Rung()
		})
		if over && begun {
			return errCutShort
		} else if over {
			return stock.ErrNoSegment
		}
		l.tellBitrate(w, rung) // which may have been lowered since the request
		c.socket.cork()
		for _, piece := range pieces {
			if len(piece.Video) > 0 {
				_, _ = w.Write(piece.Video) // a failure ends ctx
				wrote = true
			}
			for _, side := range piece.Sides { // the init segment has both tracks
				_, _ = w.Write(side.Bytes)
			}
			left -= piece.Slices.Len()
			gap.Reset(longestGap)
		}
		if wrote && len(pieces) > 0 && left > 0 {
			_ = http.NewResponseController(w).Flush()
		}
		c.socket.uncork()
	}
	if l.tell(func(time.Duration) { c.unfinished = false }); !wrote {
		return stock.ErrNoSegment
	}
	return nil
}
