package venue

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// pushed has the protocols by which an encoder can wait for a camera, with their usual ports.
var pushed = map[string]struct{ transport, port string }{"srt": {"UDP", ""}, "rtmp": {"TCP", "1935"}, "rtsp": {"TCP", "554"}, "whip": {"TCP UDP", ""}}

// fetched has the schemes of the URLs that the encoder or Debian's ffmpeg reads. The machine that runs init may have no ffmpeg to ask.
var fetched = strings.Fields(`amqp async bluray cache concat concatf crypto file ftp gopher gophers hls http httpproxy https ipfs ipns mmsh mmst
	rist rtmp rtmps rtmpt rtmpts rtp rtsp rtsps sap satip sctp sftp srt srtp tcp tls udp udplite unix whip zmq`)

var addressLike = regexp.MustCompile(`\.[\w-]+:\d+$|^[\w.:\[\]-]*:\d+([/?]|$)`)

// Entry says who can put video into a source.
type Entry int

const (
	// Fetched is a file, or a URL that the encoder dials.
	Fetched Entry = iota
	// Keyed waits for a camera that shows its key.
	Keyed
	// OwnPassphrase is SRT that waits for a camera with the passphrase in its URL.
	OwnPassphrase
	// Keyless takes video from whoever can reach it, since its protocol has no sign-in.
	Keyless
)

// leastPassphrase is SRT's.
const leastPassphrase = 10

var (
	// wrappers are protocols that open the URL that follows them, as in async:srt://.
	wrappers  = regexp.MustCompile(`(?i)^(?:(?:async|cache|concat|crypto|hls)[:+])+(?:.*\|)?`)
	datagrams = strings.Fields("rtp sap srtp udp udplite")
)

// EntryOf judges a source however it is spelled, and fails if it could wait with no key though its protocol has one.
// Its errors never quote the source.
func EntryOf(source string) (Entry, error) {
	inner := wrappers.ReplaceAllString(source, "")
	scheme, rest, isURL := strings.Cut(strings.ToLower(inner), "://")
	var host string
	if u, err := url.Parse(inner); err == nil {
		host = u.Hostname()
	} else {
		host, _, _ = strings.Cut(rest, ":")
	}
	option := func(name string) []string { return optionOf(strings.ToLower(source), name) }
	waits := host == "" || net.ParseIP(host).IsUnspecified() || slices.ContainsFunc(option("listen"), func(v string) bool { return v != "0" })
	modes := slices.DeleteFunc(option("mode"), func(mode string) bool { return mode == "caller" })
	_, hasKey := pushed[scheme]
	switch {
	case !isURL:
		return Fetched, nil
	case slices.Contains(datagrams, scheme), scheme == "rist" && strings.HasPrefix(rest, "@"), waits && slices.Contains([]string{"tcp", "tls", "sctp"}, scheme):
		return Keyless, nil
	case !hasKey, !waits && scheme != "whip" && (scheme != "srt" || len(modes) == 0):
		return Fetched, nil
	case inner != source:
		return Fetched, fmt.Errorf("waits for a camera within another protocol, where no key is asked for: begin it with %s://", scheme)
	case scheme != "srt":
		return Keyed, nil
	}
	switch passphrases := optionOf(source, "passphrase"); {
	case passphrases == nil && slices.Contains(modes, "rendezvous"):
		return Fetched, errors.New("has mode=rendezvous, which would take a camera with no key: add passphrase=")
	case passphrases == nil:
		return Keyed, nil
	case slices.ContainsFunc(passphrases, func(p string) bool { return len(p) < leastPassphrase }):
		return Fetched, fmt.Errorf("has a passphrase of under %d characters: leave it out, and the camera's key is asked for", leastPassphrase)
	case slices.ContainsFunc(option("enforced_encryption"), func(v string) bool { return v != "1" }):
		return Fetched, errors.New("would take a camera with no passphrase: leave enforced_encryption out")
	}
	return OwnPassphrase, nil
}

// optionOf gives each value of an option. Unlike package url, ffmpeg takes all that follows the first question mark for options.
func optionOf(source, name string) (values []string) {
	_, query, _ := strings.Cut(source, "?")
	for option := range strings.SplitSeq(query, "&") {
		if meant, err := url.PathUnescape(option); err == nil {
			option = meant
		}
		if key, value, _ := strings.Cut(option, "="); key == name {
			values = append(values, value)
		}
	}
	return values
}

// checkSource never quotes the URL, which may hold a password.
func (m *mistakes) checkSource(key string, f Feed, waiting taken) {
	scheme, _, _ := strings.Cut(strings.ToLower(f.Source), ":")
	outer, _, _ := strings.Cut(scheme, "+") // as in hls+https
	source, err := url.Parse(f.Source)
	_, canWait := pushed[scheme]
	entry, unsafe := EntryOf(f.Source)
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
	case unsafe != nil:
		m.add(key, "%v", unsafe)
	case entry == Keyed, entry == OwnPassphrase && !slices.Contains(optionOf(f.Source, "mode"), "rendezvous"), net.ParseIP(source.Hostname()).IsUnspecified():
		m.checkWaiting(key, f.Host, source, waiting)
	}
}

// checkWaiting claims the port of a source that waits for its camera. Feeds with no host share a machine, as under `kestrel camera`.
func (m *mistakes) checkWaiting(key, host string, source *url.URL, waiting taken) {
	protocol, canWait := pushed[source.Scheme]
	text := cmp.Or(source.Port(), protocol.port)
	port, err := strconv.ParseUint(text, 10, 16)
	transports := strings.Fields(protocol.transport)
	place := func(transport string) string { return fmt.Sprint(strings.ToLower(host), " ", transport, port) }
	used := slices.IndexFunc(transports, func(transport string) bool { return waiting[place(transport)] != "" })
	switch {
	case !canWait:
		m.add(key, "waits for a camera by %s, and only srt, rtmp, rtsp and whip can", source.Scheme)
	case text == "":
		m.add(key, "has no port, which %s needs", source.Scheme)
	case err != nil || port == 0:
		m.add(key, "has the port %s, want 1 to 65535", text)
	case used >= 0:
		m.add(key, "waits on %s port %d, and so does %s: give each feed its own port, or its own host", transports[used], port, waiting[place(transports[used])])
	default:
		for _, transport := range transports {
			waiting[place(transport)] = key
		}
	}
}
