package rtsp

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/url"
	"strings"
	"testing"
)

func TestADigestCoversTheCamerasOwnAddress(t *testing.T) {
	const local, own = "rtsp://127.0.0.1:40000", "rtsp://camera"
	sum := func(text string) string { return fmt.Sprintf("%x", md5.Sum([]byte(text))) }
	for fields, signed := range map[string]string{"": "", `, algorithm="MD5", qop="auth", cnonce="c", nc=0000000a`: "0000000a:c:auth:"} {
		request := "DESCRIBE " + local + "/live RTSP/1.0\r\nCSeq: 3\r\n" +
			`Authorization: Digest username="admin", realm="hall", nonce="n", uri="` + local + `/live", response="0"` + fields + "\r\n\r\n"
		got := string(readdress(local, own, url.UserPassword("admin", "se same"))([]byte(request)))
		if want := sum(sum("admin:hall:se same") + ":n:" + signed + sum("DESCRIBE:"+own+"/live")); strings.Contains(got, local) || !strings.Contains(got, want) {
			t.Errorf("the camera gets %q", got)
		}
	}
}

func TestOnlyAReportAfterATrackHasBegunRelatesItLate(t *testing.T) {
	packet, report := "$\x00\x00\x01x", "$\x01\x00\x1c\x80\xc8"+strings.Repeat("\x00", 26)
	for stream, want := range map[string]bool{report + packet + report: false, packet + report: true} {
		var news News
		if _ = Pass(io.Discard, strings.NewReader(stream), &news); news.Related.Load() != want {
			t.Errorf("%q gives %v", stream, !want)
		}
	}
}
