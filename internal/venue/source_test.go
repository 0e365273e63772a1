package venue

import (
	"strings"
	"testing"
)

func TestEverySpellingOfAListenerIsKnown(t *testing.T) {
	for want, sources := range map[Entry]string{
		Keyed: `srt://0.0.0.0:9000 srt://:9000?mode=listener SRT://:9000?MODE=LISTENER srt://[::]:9000 srt://10.0.0.5:9000?latency=1&mode=listener
			srt://cam.example:9000?mode=%6cistener srt://10.0.0.5:9000#?mode=listener srt://10.0.0.5:9000?mode=1 srt://0.0.0.0:9000?enforced_encryption=0
			srt://10.0.0.5:9000?mode=caller&mode=listener rtmp://[::]/live rtmp://10.0.0.5/live?listen=1 rtsp://:8554?listen RTSP://0.0.0.0`,
		OwnPassphrase: `srt://:9000?mode=listener&passphrase=0123456789 srt://10.0.0.5:9000?mode=rendezvous&passphrase=0123456789`,
		Keyless:       `tcp://10.0.0.5:9000?listen tcp://:9000?listen=2 async:tcp://10.0.0.5:9000?listen=1 udp://239.0.0.1:9000 udp://@:9000 rtp://10.0.0.5:9000 rist://@10.0.0.5:9000`,
		Fetched:       `pattern /media/a.mp4?listen srt://10.0.0.5:9000 srt://10.0.0.5:9000?mode=caller rtsp://cam/live?mode=hd tcp://cam:9000 http://cam/a?listen=1`,
	} {
		for _, source := range strings.Fields(sources) {
			if got, err := EntryOf(source); got != want || err != nil {
				t.Errorf("%s is %d, want %d: %v", source, got, want, err)
			}
		}
	}
}

func TestAListenerThatWouldAskForNoKeyIsRefusedByItsOption(t *testing.T) {
	for source, want := range map[string]string{
		"srt://10.0.0.5:9000?mode=rendezvous":                            "add passphrase=",
		"srt://0.0.0.0:9000?passphrase=":                                 "has a passphrase of under 10",
		"srt://0.0.0.0:9000?passphrase=&passphrase=0123456789":           "has a passphrase of under 10",
		"srt://0.0.0.0:9000?passphrase=0123456789&enforced_encryption=0": "leave enforced_encryption out",
		"async:srt://:9000?mode=listener":                                "begin it with srt://",
		"concat:a.ts|srt://10.0.0.5:9000?mode=listener":                  "begin it with srt://",
	} {
		var m mistakes
		if m.checkSource("source", Feed{Source: source}, taken{}); len(m) != 1 || !strings.Contains(m[0].Error(), want) {
			t.Errorf("%s: %v", source, m)
		}
	}
}
