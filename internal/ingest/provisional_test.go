package ingest

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A cut by marks waits for a date that is 2 s late, and the date never becomes final. The cut must be refused, or name the camera.
func TestACutThatGivesUpOnADateSaysSo(t *testing.T) {
	const t0 = media.Instant(1e12)
	for name, later := range map[string]func(c Camera, since time.Duration) ([][]Camera, error){
		"control: the source drops": func(c Camera, _ time.Duration) ([][]Camera, error) {
			c.Dates = media.Dates{{Seq: 0, Filmed: media.Undated}}
			return [][]Camera{{c}}, nil
		},
		"the encoder dies for good": func(c Camera, since time.Duration) ([][]Camera, error) {
			c.SilentMs = since.Milliseconds()
			return [][]Camera{{c}}, nil
		},
		"the encoder restarts": func(c Camera, _ time.Duration) ([][]Camera, error) {
			c.FullName, c.Seqs, c.End, c.FinalAt = "main~000000000002", []int{5}, media.PositionOf(6, 0), 9
			c.Dates = media.Dates{{Seq: 5, Filmed: t0 + 9000}}
			return [][]Camera{{c}}, nil
		},
		"no origin answers one look": func(Camera, time.Duration) ([][]Camera, error) { return nil, errors.New("timed out") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				camera := Camera{End: media.PositionOf(3, 4), FinalAt: 4, Dates: media.Dates{{Seq: 0, Filmed: t0 + 2000}}}
				camera.Name, camera.FullName, camera.Seqs = "main", "main~000000000001", []int{0, 1, 2}
				began := time.Now()
				cut, short, err := Cut{Feed: "main", From: t0 + 3000, To: t0 + 5000}.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
					if since := time.Since(began); since > 0 {
						return later(camera, since)
					}
					return [][]Camera{{camera}}, nil
				})
				if err == nil && !slices.Contains(short, "main") {
					t.Errorf("after %v it settles on %+v by the provisional date, with no warning; the play is parts 15 to 25", time.Since(began), cut.Lead())
				}
			})
		})
	}
}
