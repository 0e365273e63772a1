package camera

import (
	"slices"
	"strings"
	"testing"
)

func TestBugMPEGTSThatHasLostPacketsFromItsMiddleIsRefused(t *testing.T) {
	for suffix, size := range map[string]int{"ts": 188, "m2ts": 192} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			file := fileOf(t, suffix, moving+x264+"-threads 1")
			for _, share := range []int{3, 5, 15} {
				_, length, err := published(t, edited(t, file, func(b []byte) []byte {
					packets := len(b) / size
					return slices.Delete(b, packets*2/5*size, (packets*2/5+packets/share)*size)
				}))
				if err == nil || !strings.Contains(err.Error(), "has lost pictures") {
					t.Errorf("without 1/%d of it, %v are published: %v", share, length, err)
				}
			}
		})
	}
}

func TestBugColourTagsOfAllZerosCostNoPicture(t *testing.T) {
	t.Parallel()
	const zeros = "-pix_fmt yuv420p -bsf:v h264_metadata=colour_primaries=0:transfer_characteristics=0:matrix_coefficients=0"
	movieOf(t, fileOf(t, "ts", redSquare("320x180", "30")+"-t 2"+x264+zeros), 2).wantRedSquare(t)
}
