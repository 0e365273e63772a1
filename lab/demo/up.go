package demo

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/mdp/qrterminal/v3"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
)

const (
	mainCamera = "camera1"
	edges      = 3
	// With these the crowd sits in the middle of the ladder, so a fault shows in its bitrate.
	linkKbps    = 30_000
	replayEvery = time.Minute
	replaysKept = 3
)

// Options are those of `kestrel-lab up`.
type Options struct {
	// Source is a file or a URL for the first camera. Empty means a drawn match, from two angles.
	Source string
	// Listen is the door's address. The console is on the next port, on loopback.
	Listen string
	Dir    string
	Fans   int
}

// Up opens the hall, says how to get in, and runs until ctx ends.
func Up(ctx context.Context, o Options, say io.Writer) error {
	door, console, err := listen(o.Listen)
	if err != nil {
		return fmt.Errorf("%w; choose another port with --listen", err)
	}
	defer door.Close()
	defer console.Close()
	config, err := o.config(ctx, say)
	if err != nil {
		return unlessEnded(ctx, err)
	}
	fmt.Fprintf(say, "Starting 3 controllers, 2 origins, %d edges, %d links, 3 cameras and %d fans.\n", edges, links, o.Fans)
	d, err := Open(ctx, config)
	if err != nil {
		return unlessEnded(ctx, err)
	}
	defer d.Close()
	d.Serve(door, d.Door())
	d.Serve(console, d.Console())
	d.run(d.cutReplays)
	sleep.For(d.life, plan.SegmentTime) // whoever starts before a camera's second segment keeps a thin buffer
	if err := d.invite(say, door.Addr().(*net.TCPAddr), console.Addr().(*net.TCPAddr)); err != nil {
		return err
	}
	if entry, _ := venue.EntryOf(o.Source); entry == venue.Keyed {
		fmt.Fprintf(say, "Your camera needs the key %s: as its SRT passphrase, or at the end of its RTMP or RTSP URL.\n", trust.CameraKeys(d.CameraKey(), config.Cameras[0].Name)[0])
	}
	<-d.life.Done()
	fmt.Fprintln(say, "\nClosing the hall.")
	if err := context.Cause(d.life); !errors.Is(err, errOver) {
		return unlessEnded(ctx, err)
	}
	return nil
}

// unlessEnded drops an error that Ctrl-C has caused.
func unlessEnded(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func listen(address string) (door, console net.Listener, err error) {
	if door, err = net.Listen("tcp", address); err != nil {
		return nil, nil, err
	}
	if console, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", door.Addr().(*net.TCPAddr).Port+1)); err != nil {
		return nil, nil, errors.Join(err, door.Close())
	}
	return door, console, nil
}

const crest = `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 28 32"><path fill="#ffc72c" d="M0 0h28v16c0 8-7 13-14 16C7 29 0 24 0 16z"/>` +
	`<path fill="#0d2240" d="M3 7l11 4 11-4-8 8-3 11-3-11z"/></svg>`

func (o Options) config(ctx context.Context, say io.Writer) (Config, error) {
	config := Config{Dir: o.Dir, Loopback: !emulate.Allowed(), Ladder: venue.Default().Ladder, LinkKbps: linkKbps, Edges: edges, Fans: o.Fans}
	config.Brand = venue.Brand{Background: "#0d2240", Accent: "#ffc72c", Logo: base64.StdEncoding.EncodeToString([]byte(crest))}
	if config.Loopback {
		fmt.Fprintln(say, "Without root the kernel shapes no link and no path, and all nodes share loopback. "+
			"Each link still holds itself to its rate.")
	}
	live := strings.Contains(o.Source, "://")
	if live && runtime.NumCPU() < 4 {
		config.Ladder = config.Ladder[:3]
		fmt.Fprintln(say, "This machine has too few cores to encode six bitrates as they come, so it offers the lowest three.")
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	kept := clips{dir: filepath.Join(cache, "kestrel", "clips"), ladder: config.Ladder, say: say}
	first, second := Camera{Name: mainCamera, Title: "Your video"}, Camera{Name: "camera2", Title: "Test card"}
	switch {
	case live:
		first.Source, err = o.Source, nil
	case o.Source != "":
		first.Clip, err = kept.file(ctx, o.Source)
	default:
		first.Title, second.Title = fromAbove.title, behindTheGoal.title
		if first.Clip, err = kept.match(ctx, fromAbove); err == nil {
			second.Clip, err = kept.match(ctx, behindTheGoal)
		}
		if err == nil {
			first.Dubs, err = commentary(ctx, config.Ladder)
			second.Dubs = first.Dubs
		}
	}
	if err == nil && second.Clip == "" {
		second.Clip, err = kept.pattern(ctx)
	}
	lounge := Camera{Name: "lounge", Title: "VIP only", Restricted: true}
	if err == nil {
		lounge.Clip, err = kept.pattern(ctx)
	}
	config.Cameras = []Camera{first, second, lounge}
	return config, err
}

// cutReplays cuts one as soon as there is enough to cut, and then one now and then, so that fans see them appear.
func (d *Demo) cutReplays(ctx context.Context) error {
	name := func(n int) string { return fmt.Sprint("replay", n) }
	for n, pause := 1, 8*time.Second; sleep.For(ctx, pause); {
		if _, err := d.Origins.Cut(ctx, ingest.Cut{Name: name(n), Title: fmt.Sprint("Replay ", n), Feed: mainCamera, Seconds: 8}); err != nil {
			slog.Debug("no replay", "error", err) // a user's camera may not have come yet
			continue
		}
		if n > replaysKept {
			_, _ = d.Origins.Withdraw(ctx, name(n-replaysKept)) // the origins drop old replays by themselves too
		}
		n, pause = n+1, replayEvery
	}
	return nil
}

func (d *Demo) invite(say io.Writer, door, console *net.TCPAddr) error {
	ticket, err := d.Ticket()
	if err != nil {
		return err
	}
	operator, err := d.OperatorFolder()
	if err != nil {
		return err
	}
	drop, err := d.watchFolder(operator)
	if err != nil {
		return err
	}
	port := strconv.Itoa(door.Port)
	here, outside := "http://"+net.JoinHostPort("localhost", port), "http://"+net.JoinHostPort(door.IP.String(), port)
	if door.IP.IsUnspecified() {
		outside = "http://" + net.JoinHostPort(ownAddress(), port)
	} else {
		here = outside
	}
	edge := here + "/" + d.Venue.Edges[0].Name
	phone := "use this machine's address and port " + port + ". Anyone who reaches it can."
	if door.IP.IsLoopback() {
		phone = "start with  make up LISTEN=:" + port + "  which lets in anyone on your network."
	} else if !strings.HasPrefix(outside, "http://localhost:") {
		phone = outside + "  or scan the code. Anyone on your network can."
		fmt.Fprintln(say)
		qrterminal.GenerateHalfBlock(outside, qrterminal.L, say)
	}
	fmt.Fprintf(say, `
  Watch        %s
  On a phone   %s
  Console      http://localhost:%d  can black out a camera, or kill the leader or an edge.
  Commands     %[7]s status --dir %[9]s

  Rights and replays:
    %[1]s/?vip  has a ticket that opens one more camera.
    http://localhost:%[3]d/?as=replay  is the console of a replay operator, and ?as=draft of one whose cuts need approval.
    Copy a video into %[10]s and it becomes a replay.

  Proof of the network:
    %[1]s/?walk  is the walk test, which the console ticks off. This hall has wires, and no radios.
    %[7]s plan %[11]s/venue.yaml --seats 100  says what a crowd would get here.

  Other players need a ticket:
    TICKET=%[4]s
    ffplay %[5]s/hls/$TICKET/%[6]s/index.m3u8
    %[7]s gateway --ticket $TICKET %[5]s

Logs are in %[8]s. Ctrl-C stops it all.
`, here, phone, console.Port, ticket, edge, mainCamera, d.Program(drill.Product), d.Dir, operator, drop, d.Folder(d.Venue.Controllers[0].Name))
	return nil
}

// ownAddress is this machine's first private address. Real interfaces come before those of containers.
func ownAddress() string {
	addresses, _ := net.InterfaceAddrs() // without them there is still localhost
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.To4() != nil && network.IP.IsPrivate() {
			return network.IP.String()
		}
	}
	return "localhost"
}
