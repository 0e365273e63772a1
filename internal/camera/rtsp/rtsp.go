// Package rtsp fetches a camera, or takes one that pushes, over TCP. What comes goes to a depacket.Session.
package rtsp

import (
	"strconv"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/sdpunmarshaler"

	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
)

// medium is one of a description's. It has no track if it is neither picture nor sound, or if it is for the camera's loudspeaker.
type medium struct {
	*depacket.Track
	control string
}

func describe(session *depacket.Session, sdp []byte, isBackChannel func(i int) bool) (all []medium, _ error) {
	described, err := sdpunmarshaler.Unmarshal(sdp)
	if err != nil {
		return nil, err
	}
	for i, d := range described.MediaDescriptions {
		var m medium
		m.control, _ = d.Attribute("control")
		if kind, types := d.MediaName.Media, d.MediaName.Formats; len(types) > 0 && (kind == "video" || kind == "audio") && !isBackChannel(i) {
			of := map[string]string{}
			for _, a := range d.Attributes {
				if value, ok := strings.CutPrefix(strings.TrimSpace(a.Value), types[0]+" "); ok {
					of[a.Key] = value
				}
			}
			payloadType, _ := strconv.ParseUint(types[0], 10, 7) // no packet has one that is nonsense
			m.Track = session.Add(kind, uint8(payloadType), of["rtpmap"], of["fmtp"])
		}
		all = append(all, m)
	}
	return all, nil
}

// isAt tells whether a URL is the medium's.
func (m medium) isAt(url string) bool {
	_, path, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(m.control, "rtsp://"), "rtsps://"), "/")
	return m.control != "" && (url == m.control || strings.HasSuffix(url, "/"+m.control) || path != "" && strings.HasSuffix(url, "/"+path))
}
