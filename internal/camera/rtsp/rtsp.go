// Package rtsp fetches a camera, or takes one that pushes, over TCP. What comes goes to a depacket.Session.
package rtsp

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
)

// medium is one of a description's. It has no track if it is neither picture nor sound.
type medium struct {
	*depacket.Track
	control string
}

// describe reads only the lines that it needs, since cameras get the others wrong and the library would refuse them for any one.
// It also gives a description that the library takes, of the media that have tracks.
func describe(session *depacket.Session, sdp string) (all []medium, plain string) {
	sections := strings.Split("\n"+sdp, "\nm=")
	plain = "v=0\r\n" + controlLine(sections[0])
	for _, section := range sections[1:] {
		m := medium{control: attribute(section, "control:")}
		name, _, _ := strings.Cut(section, "\n")
		if words := strings.Fields(name); len(words) > 3 && (words[0] == "video" || words[0] == "audio") {
			kind, format := words[0], words[3]
			payloadType, _ := strconv.ParseUint(format, 10, 7) // no packet has one that is nonsense
			m.Track = session.Add(kind, uint8(payloadType), attribute(section, "rtpmap:"+format+" "), attribute(section, "fmtp:"+format+" "))
			plain += fmt.Sprintf("m=%s 0 RTP/AVP %d\r\na=rtpmap:%[2]d any/90000\r\n%s", kind, payloadType, controlLine(section))
		}
		all = append(all, m)
	}
	return all, plain
}

// attribute is the rest of the first that begins with some text.
func attribute(section, start string) string {
	for line := range strings.Lines(section) {
		name, value, _ := strings.Cut(line, ":")
		if rest, ok := strings.CutPrefix(name+":"+strings.TrimSpace(value), "a="+start); ok {
			return strings.TrimSpace(rest)
		}
	}
	return ""
}

func controlLine(section string) string {
	if control := attribute(section, "control:"); control != "" {
		return "a=control:" + control + "\r\n"
	}
	return ""
}

// isAt tells whether a URL is the medium's.
func (m medium) isAt(url string) bool {
	_, path, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(m.control, "rtsp://"), "rtsps://"), "/")
	return m.control != "" && (url == m.control || strings.HasSuffix(url, "/"+m.control) || path != "" && strings.HasSuffix(url, "/"+path))
}
