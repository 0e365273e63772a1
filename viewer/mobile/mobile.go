// Package mobile is Kestrel for an Android or iOS app, by way of gomobile bind. It finds the venue's edges, gets a ticket if the doors
// are open, and gives the platform's own player a local address for each feed.
//
//	Config config = new Config();
//	config.setURL("https://watch.hall.example");
//	Client client = Mobile.open(config);
//	player.setMediaItem(MediaItem.fromUri(client.address("main")));
package mobile

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/gateway"
)

// Config says how to reach a venue.
type Config struct {
	// URL is the venue's address, as in its QR code, or any edge's.
	URL string
	// Ticket may be empty if the doors are open, or if URL ends with #ticket=TICKET.
	Ticket string
	// Roots has the certificates to trust, as PEM. Empty means the system's.
	Roots string
	// Networks has a name of the app's choosing for each one to use, with commas between, such as "wifi,cellular". Each gets a path.
	// Empty means the default network.
	Networks string
	// Binder is needed if there are Networks.
	Binder Binder
	// Listener may be left out.
	Listener Listener
}

// Binder ties a socket to one of the Networks before it connects, as Android's Network.bindSocket does. It must not close the socket.
type Binder interface {
	Bind(network string, socket int32) error
}

// Client is one viewer, and so plays one feed at a time. Its methods are safe for concurrent use.
type Client struct {
	gateway *gateway.Gateway
	base    string
	stop    func()
	stopped chan struct{}
}

// Open waits for the venue's answer, for 15 s at most. So do not call it on the main thread.
func Open(config *Config) (*Client, error) {
	settings, err := config.forGateway()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	g, err := gateway.Open(context.Background(), settings)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{g, "http://" + listener.Addr().String() + settings.Prefix, stop, make(chan struct{})}
	go func() {
		defer close(c.stopped)
		_ = g.Serve(ctx, listener) // Problem tells that it has ended
	}()
	if config.Listener != nil {
		go c.tell(ctx, config.Listener)
	}
	return c, nil
}

func (c *Config) forGateway() (gateway.Config, error) {
	if c == nil || c.URL == "" {
		return gateway.Config{}, errors.New("the Config has no URL")
	}
	address, scanned, _ := strings.Cut(strings.TrimSpace(c.URL), "#ticket=")
	// The prefix keeps the phone's other apps out.
	settings := gateway.Config{URL: address, Ticket: cmp.Or(c.Ticket, scanned), TLS: &tls.Config{MinVersion: tls.VersionTLS12}, Prefix: "/" + rand.Text()}
	if c.Roots != "" {
		if settings.TLS.RootCAs = x509.NewCertPool(); !settings.TLS.RootCAs.AppendCertsFromPEM([]byte(c.Roots)) {
			return settings, errors.New("the Config's Roots hold no certificate")
		}
	}
	for _, network := range strings.FieldsFunc(c.Networks, func(r rune) bool { return r == ',' }) {
		settings.Links = append(settings.Links, "%"+strings.TrimSpace(network))
	}
	if binder := c.Binder; binder != nil {
		settings.Bind = func(radio string, socket uintptr) error { return binder.Bind(radio, int32(socket)) }
	} else if settings.Links != nil {
		return settings, errors.New("the Config has Networks, but no Binder")
	}
	return settings, nil
}

// Address is where the platform's player finds a feed, as HLS. Watching begins with its first request, and ends 15 s after its last.
func (c *Client) Address(feed string) string {
	return c.base + "/" + url.PathEscape(feed) + "/index.m3u8"
}

// Rewound is the Address of a camera so many seconds behind live, or up to 2 s more, but no further than the venue keeps it. The
// player opens it as it would another feed. A replay needs none, since the player can seek in that.
func (c *Client) Rewound(feed string, seconds int32) string {
	return fmt.Sprint(c.Address(feed), "?back=", max(0, seconds))
}

// Tracks asks the venue for a feed's sound tracks and captions. It returns a JSON array, in which each has its track, kind, and any label,
// language and role. The player is offered the same, and the app picks among them there.
func (c *Client) Tracks(feed string) (string, error) {
	tracks, err := c.gateway.Tracks(context.Background(), feed)
	if err != nil {
		return "", err
	}
	text, err := json.Marshal(tracks)
	return string(text), err
}

// Feeds asks the venue for its cameras and replays. It returns a JSON array of them, with the fields of /v1/feeds.
func (c *Client) Feeds() (string, error) {
	programme, err := c.gateway.Programme(context.Background())
	if err != nil {
		return "", err
	}
	text, err := json.Marshal(programme.Feeds)
	return string(text), err
}

// Ticket is the one in use. An app that got it at open doors can keep it for the evening.
func (c *Client) Ticket() string { return c.gateway.Ticket() }

// Problem says why there is no video, and is empty if nothing is known to be wrong.
func (c *Client) Problem() string {
	select {
	case <-c.stopped:
		return "the client is closed"
	default:
		return c.gateway.Problem()
	}
}

// Close hangs up, and ends the local address.
func (c *Client) Close() {
	c.stop()
	<-c.stopped
}
