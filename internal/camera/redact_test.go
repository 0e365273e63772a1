package camera

import (
	"errors"
	"strings"
	"testing"
)

func TestNoSecretOfASourceReachesTheLog(t *testing.T) {
	for _, c := range []struct{ source, said, secret string }{
		{"http://admin:sesame@cam/live.m3u8", "when loading first segment 'http://admin:sesame@cam/7.ts'", "sesame"},
		{"http://admin:se'same@cam/live.m3u8", "with the key crypto+http://admin:se'same@cam/key", "same"},
		{"http://cam/live.m3u8", "at 'https://cdn/7.ts?token=sesame'", "sesame"},
		{"http://cam/live.m3u8?token=open sesame", "at 'http://cam/7.ts?token=open sesame'", "sesame"},
		{"rtmp://relay/live/opensesame", "from the server: no stream opensesame", "sesame"},
		{"rtsp://admin:se%2Fsame@cam/live", "for admin:se/same", "same"},
		{"rtsp://admin:r@cam/live", "for admin:r@cam", ":r@"},
		{"srt://relay:9000?passphrase=opensesame", "in the option opensesame", "sesame"},
	} {
		if why := redact(errors.New("Error "+c.said+" (404)"), c.source); strings.Contains(why, c.secret) || !strings.HasPrefix(why, "Error ") || !strings.HasSuffix(why, "(404)") {
			t.Errorf("of %s it says: %s", c.source, why)
		}
	}
}
