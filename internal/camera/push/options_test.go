package push

import "testing"

func TestAnRTSPCameraMayFirstAskAboutTheServer(t *testing.T) {
	for _, about := range []string{"*", "rtsp://hall:8554", "rtsp://hall:8554/"} {
		for shown, want := range map[string]bool{key: true, "another": false} {
			said := "OPTIONS " + about + " RTSP/1.0\r\nCSeq: 1\r\n\r\nANNOUNCE rtsp://hall:8554/" + shown + " RTSP/1.0\r\nCSeq: 2\r\n\r\n"
			if signsIn("rtsp", []byte(said)) != want {
				t.Errorf("after asking about %s, with the key %s, it is let in: %v", about, shown, !want)
			}
		}
	}
}
