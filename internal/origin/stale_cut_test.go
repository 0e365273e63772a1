package origin_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// pausingConn pauses before it writes a record that is long enough to be a settled cut, once its handshake is over.
type pausingConn struct {
	net.Conn
	pause func()
}

func (c pausingConn) Write(record []byte) (int, error) {
	const applicationData = 23
	if record[0] == applicationData && len(record) > 300 {
		c.pause()
	}
	return c.Conn.Write(record)
}

func TestAnAngleOutlastsAPauseAfterItsCutWasSettled(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, func(v *venue.Venue) { oneOrigin(v); v.WindowSeconds = 8 })
	r.Start("o0", origin.Run)
	encoder, operator := r.Client(node.EncoderFolder), r.Client(node.OperatorFolder)
	film := func(camera string, seqs ...int) {
		for _, seq := range seqs {
			if err := encoder.Put(t.Context(), ingest.Feed{Name: camera, Dates: media.Dates{{Filmed: kickOff}}}, seq, r.Rungs(seq, 0)); err != nil {
				t.Error(err)
			}
		}
	}
	film("main", 0, 1, 2, 3)
	film("net", 0, 1, 2, 3)
	pause := sync.OnceFunc(func() {
		film("net", 4, 5)
		time.Sleep(3 * time.Second) // seqs that leave together are kept for one
	})
	operator.DialWith(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return pausingConn{conn, pause}, err
	})
	replay, err := operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 8, ToNow: true})
	if err != nil || !slices.Equal(replay.Angles, []string{"net"}) || replay.To != kickOff+8000 || len(replay.Lacks) != 1 || replay.Lacks[0].To != kickOff+4000 {
		t.Errorf("cut %+v: %v", replay, err)
	}
}

func TestACutThatReachesNoOriginIsSoonLeftToAnotherController(t *testing.T) {
	t.Parallel()
	controller := rig.New(t, 0, nil).Client(node.OperatorFolder)
	controller.GiveUpUnreached()
	controller.DialWith(func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no route") })
	_, err := controller.Cut(t.Context(), goalByMarks)
	wantRefusal(t, err, http.StatusServiceUnavailable, "no origin can be reached")
}
