package decode

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// RTP decodes a live source that receive gives to a session, until that returns.
func (d *Decoder) RTP(ctx context.Context, receive func(context.Context, *depacket.Session) error) error {
	all := []*tracks.Receiver{d.splitter(ctx, nil).Receiver()}
	for _, other := range d.Others {
		all = append(all, other.soundSplitter(ctx).Receiver())
	}
	stream, toStream := io.Pipe()
	streamed := make(chan error, 1)
	go func() {
		err := d.Stream(ctx, stream)
		_ = stream.CloseWithError(err) // which never fails
		streamed <- err
	}()
	relay := &depacket.Relay{Mark: d.Facts.Marks.Add, Read: func(url string) error {
		return d.Input(ctx, []string{"-correct_ts_overflow", "0", "-rtsp_transport", "tcp", "-i", url}) // or a slower clock seems to have wrapped
	}}
	session := &depacket.Session{
		Stream: toStream, Now: time.Now, Pictured: func() { d.pictured.Store(true) }, Related: func() { d.Facts.Related.Store(true) },
		Take: func(p tracks.Packet) error {
			for _, other := range all[1:] {
				_ = other.Take(p) // a source goes on without any that fails
			}
			return all[0].Take(p)
		},
	}
	if !d.Passes { // which needs the pictures as they come
		session.Relay = relay
	}
	err := cmp.Or(receive(ctx, session), relay.Close())
	_ = toStream.Close()
	for _, receiver := range all {
		err = cmp.Or(err, receiver.Close())
	}
	return cmp.Or(<-streamed, err)
}
