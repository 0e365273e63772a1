package venue

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// pushed has the protocols by which an encoder can wait for a camera, with their usual ports.
var pushed = map[string]struct{ transport, port string }{"srt": {"UDP", ""}, "rtmp": {"TCP", "1935"}, "rtsp": {"TCP", "554"}}

// fetched has the schemes of the URLs that Debian's ffmpeg reads. The machine that runs init may have no ffmpeg to ask.
var fetched = strings.Fields(`amqp async bluray cache concat concatf crypto file ftp gopher gophers hls http httpproxy https ipfs ipns mmsh mmst
	rist rtmp rtmps rtmpt rtmpts rtp rtsp rtsps sap satip sctp sftp srt srtp tcp tls udp udplite unix zmq`)

var addressLike = regexp.MustCompile(`\.[\w-]+:\d+$|^[\w.:\[\]-]*:\d+([/?]|$)`)

// checkSource never quotes the URL, which may hold a password.
func (m *mistakes) checkSource(key string, f Feed, waiting taken) {
	scheme, _, _ := strings.Cut(strings.ToLower(f.Source), ":")
	outer, _, _ := strings.Cut(scheme, "+") // as in hls+https
	source, err := url.Parse(f.Source)
	_, canWait := pushed[scheme]
	switch isURL := strings.Contains(f.Source, "://"); {
	case !isURL && !canWait && addressLike.MatchString(f.Source):
		m.add(key, "is not a well-formed URL, such as srt://host:9000")
	case !isURL && !canWait: // a file, which is on another machine
	case !slices.Contains(fetched, outer):
		m.add(key, "starts with %s://, which ffmpeg cannot read: have the camera or a converter send srt, rtmp or rtsp", scheme)
	case !isURL || err != nil:
		m.add(key, "is not a well-formed URL, such as %s://host:9000", scheme)
	case canWait && source.Hostname() == "" && !source.Query().Has("mode") && !source.Query().Has("listen"):
		m.add(key, "has no host: write 0.0.0.0 to wait for the camera")
	case net.ParseIP(source.Hostname()).IsUnspecified():
		m.checkWaiting(key, f.Host, source, waiting)
	}
}

// checkWaiting claims the port of a source that waits for its camera. Feeds with no host share a machine, as under `kestrel camera`.
func (m *mistakes) checkWaiting(key, host string, source *url.URL, waiting taken) {
	protocol, canWait := pushed[source.Scheme]
	text := cmp.Or(source.Port(), protocol.port)
	port, err := strconv.ParseUint(text, 10, 16)
	place := fmt.Sprint(strings.ToLower(host), " ", protocol.transport, port)
	switch {
	case !canWait:
		m.add(key, "waits for a camera by %s, and only srt, rtmp and rtsp can", source.Scheme)
	case text == "":
		m.add(key, "has no port, which %s needs", source.Scheme)
	case err != nil || port == 0:
		m.add(key, "has the port %s, want 1 to 65535", text)
	case waiting[place] != "":
		m.add(key, "waits on %s port %d, and so does %s: give each feed its own port, or its own host", protocol.transport, port, waiting[place])
	default:
		waiting[place] = key
	}
}
