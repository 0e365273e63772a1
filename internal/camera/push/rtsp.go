package push

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"net/url"
	"regexp"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera/rtsp"
)

var aboutServer = regexp.MustCompile(`^OPTIONS (\*|rtsp://[^/ ]*/?) `)

// greetRTSP needs only the first line that has a path, such as OPTIONS rtsp://host/KEY RTSP/1.0. The rest begins with that line.
func greetRTSP(camera io.ReadWriter) (*url.URL, rest, error) {
	in := bufio.NewReader(camera)
	line, err := in.ReadString('\n')
	if err == nil && aboutServer.MatchString(line) {
		headers, _ := textproto.NewReader(in).ReadMIMEHeader() // if that fails, so does the next read
		if _, err = fmt.Fprintf(camera, "RTSP/1.0 200 OK\r\nCSeq: %s\r\nPublic: %s\r\n\r\n", headers.Get("CSeq"), rtsp.Public); err == nil {
			line, err = in.ReadString('\n')
		}
	}
	if err != nil {
		return nil, nil, err
	}
	words := strings.Fields(line)
	if len(words) != 3 {
		return nil, nil, errors.New("not a request")
	}
	to, err := url.Parse(words[1])
	return to, func() (io.Reader, error) { return io.MultiReader(strings.NewReader(line), in), nil }, err
}
