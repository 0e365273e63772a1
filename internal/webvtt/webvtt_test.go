package webvtt_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/webvtt"
)

func TestPartsJoinIntoAFile(t *testing.T) {
	var cues []webvtt.Cue
	for _, part := range []string{
		"00:00:00.000 --> 00:00:00.200\nGoal!\nOne nil\n\n\n",
		"named\r\n00:00.200 --> 00:00.400\r\nGoal!\r\nOne nil\r\n\r\n00:00.300 --> 00:00.400 line:0\r\n<i>Cheers</i>",
		"\n",
		"no cue --> at all\nWEBVTT\n\n00:00.900 --> 00:00.800\nbackwards\n",
		"00:00.800 --> 00:01.000\nGoal!\nOne nil\n",
	} {
		cues = webvtt.Append(cues, []byte(part), time.Second)
	}
	const want = `WEBVTT
X-TIMESTAMP-MAP=MPEGTS:90000,LOCAL:00:00:00.000

00:00:01.000 --> 00:00:01.400
Goal!
One nil

00:00:01.300 --> 00:00:01.400 line:0
<i>Cheers</i>

00:00:01.800 --> 00:00:02.000
Goal!
One nil
`
	if got := webvtt.File(cues, 1<<33+90000); got != want {
		t.Errorf("got\n%s", got)
	}
}
