package playlist

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const s = time.Second

// sliding lists the last five of so many segments of 2 s.
func sliding(count int) string {
	first := max(0, count-5)
	return fmt.Sprintf("#EXTM3U\r\n#EXT-X-TARGETDURATION:2\r\n#EXT-X-MEDIA-SEQUENCE:%d\r\n", first) + strings.Repeat("#EXTINF:2.000,\r\na.ts\r\n", count-first)
}

func following(playlist func(since time.Duration) string) (*Follower, time.Time) {
	zero := time.Now()
	return &Follower{Fetch: func(_ context.Context, at *url.URL) (string, *url.URL, error) {
		if at.Path == "/master" {
			return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\ndead\n#EXT-X-STREAM-INF:BANDWIDTH=1\nvariant\n", at, nil
		} else if at.Path == "/dead" {
			return "", nil, errors.New("not found")
		}
		return playlist(time.Since(zero)), at, nil
	}}, zero
}

var master = &url.URL{Path: "/master"}

func TestADeadCamerasPlaylistIsNotOpened(t *testing.T) {
	const end = "#EXT-X-ENDLIST\n"
	for text, want := range map[string]error{
		`<MPD type="static"><T startNumber="9"/></MPD>`: ErrEnded,
		sliding(9):       ErrStill,
		sliding(9) + end: ErrEnded,
		sliding(3) + end + "#EXT-X-PLAYLIST-TYPE:EVENT": ErrEnded,
		`<MPD type="dynamic"><S t="8" d="2"/></MPD>`:    ErrStill,
		sliding(3) + end: ErrEnded,
		sliding(9) + end + "#EXT-X-PLAYLIST-TYPE:VOD":                  nil,
		`<MPD type="static"><S d="2"/></MPD>`:                          ErrEnded,
		`<MPD profiles="urn:mpeg:dash:profile:isoff-on-demand:2011"/>`: nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := following(func(time.Duration) string { return text })
			if start, err := f.Await(t.Context(), master); start != (Start{}) || !errors.Is(err, want) {
				t.Errorf("%q gives %+v: %v", text, start, err)
			}
		})
	}
}

func TestAShortPlaylistThatWasSeenLiveIsNoRecording(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := following(func(since time.Duration) string {
			return sliding(min(3, int(since/s/2))) + strings.Repeat("#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-ENDLIST\n", int(since/s/7))
		})
		for _, want := range []error{nil, ErrEnded} {
			if _, err := f.Await(t.Context(), master); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
			time.Sleep(10 * s)
		}
	})
}

func TestAPlaylistHasOneLagWheneverItIsOpened(t *testing.T) {
	for _, opened := range []time.Duration{0, 2500 * time.Millisecond, 20 * s, 21900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f, zero := following(func(since time.Duration) string { return sliding(int(since / s / 2)) })
			time.Sleep(opened)
			start, err := f.Await(t.Context(), master)
			filmed := zero.Add(time.Since(zero).Truncate(2*s) - time.Duration(start.Segments)*2*s)
			if err != nil || start.Lag != 6*s || (start.Due.Sub(filmed)-start.Lag).Abs() > lookEvery || start.Due.Before(time.Now()) {
				t.Errorf("opened at %v, what was filmed at %v gets %+v: %v", opened, filmed, start, err)
			}
		})
	}
}

// The camera stops after 20 s. Nothing from before may be played with what follows.
func TestABreakEndsAConnectionOnceAllBeforeItHasPlayed(t *testing.T) {
	for name, after := range map[string]func(since time.Duration) string{
		"marked": func(d time.Duration) string {
			return sliding(10) + strings.Repeat("#EXT-X-DISCONTINUITY\n#EXTINF:2,\nb.ts\n", int(d/s/3))
		},
		"hidden":  func(d time.Duration) string { return sliding(10 + max(0, int(d/s/2)-2)) },
		"restart": func(d time.Duration) string { return sliding(int(d / s / 2)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			f, zero := following(func(since time.Duration) string {
				if since > 21*s {
					return after(since - 20*s)
				}
				return sliding(int(since / s / 2))
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			start, _ := f.Await(ctx, master)
			if err := f.Watch(ctx, start, func(News) {}); !errors.Is(err, ErrBreak) || (time.Since(zero)-26*s).Abs() > lookEvery {
				t.Errorf("%s: it ends after %v: %v", name, time.Since(zero), err)
			}
			if start, err := f.Await(ctx, master); err != nil || start.Due.Sub(zero) < 26*s || name != "restart" && f.last.end()-start.Segments < 10 {
				t.Errorf("%s: it goes on with %+v: %v", name, start, err)
			}
		})
	}
}

func TestALagThatHasMovedIsDoubted(t *testing.T) {
	for lost, want := range map[time.Duration]bool{0: false, s: true} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := following(func(since time.Duration) string { return sliding(int(max(min(since, 9*s), since-lost) / s / 2)) })
			ctx, cancel := context.WithTimeout(t.Context(), 20*s)
			defer cancel()
			start, _ := f.Await(ctx, master)
			var doubted bool
			if err := f.Watch(ctx, start, func(n News) { doubted = n.Doubted }); errors.Is(err, ErrBreak) || doubted != want {
				t.Errorf("with %v lost it is doubted: %v, and ends: %v", lost, doubted, err)
			}
		})
	}
}

func TestEachSegmentIsDueWhileItIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := following(func(since time.Duration) string {
			return strings.Replace(sliding(9+int(since/s/2)), "DURATION:2", "DURATION:5", 1)
		})
		if start, err := f.Await(t.Context(), master); err != nil || start.Lag >= 12*s {
			t.Errorf("five segments of 2 s get %+v: %v", start, err)
		}
	})
}

func TestASpliceIsNoBreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := following(func(since time.Duration) string {
			return strings.ReplaceAll(sliding(9+int(since/s/2)), "#EXTINF", "#EXT-X-DISCONTINUITY\n#EXTINF")
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start, _ := f.Await(ctx, master)
		var spliced bool
		if err := f.Watch(ctx, start, func(n News) { spliced = n.Spliced }); !errors.Is(err, context.DeadlineExceeded) || !spliced {
			t.Errorf("it is spliced: %v, and ends: %v", spliced, err)
		}
	})
}

func TestLiveDASHHasAKnownLag(t *testing.T) {
	const timeline = `<SegmentTemplate timescale="90000"><SegmentTimeline><S t="9000000" d="180000" r="%d"/></SegmentTimeline></SegmentTemplate>`
	for _, set := range []string{`contentType="video">` + timeline, `><Representation mimeType="video/mp4">` + timeline + `</Representation>`} {
		synctest.Test(t, func(t *testing.T) {
			f, zero := following(func(since time.Duration) string { // the camera is away from 21 s to 31 s
				return fmt.Sprintf(`<MPD type="dynamic"><Period><AdaptationSet `+set+`</AdaptationSet></Period></MPD>`, max(min(since, 21*s), since-10*s)/s/2-1)
			})
			time.Sleep(5 * s)
			start, err := f.Await(t.Context(), &url.URL{})
			if filmed := zero.Add(start.From - 100*s); err != nil || start.Lag != 6*s || (start.Due.Sub(filmed)-start.Lag).Abs() > lookEvery {
				t.Fatalf("it gets %+v: %v", start, err)
			}
			var doubted bool
			if err := f.WatchStamps(t.Context(), start, func(d bool) { doubted = doubted || d }); !errors.Is(err, ErrBreak) || doubted || time.Since(zero) < 26*s {
				t.Errorf("it is doubted: %v, and ends after %v: %v", doubted, time.Since(zero), err)
			}
		})
	}
}

// Its packager lists every segment and states no type, and its server does not tell when they were stored.
func TestANewEncoderTakesNoEndedCameraForARecording(t *testing.T) {
	f, _ := following(func(time.Duration) string { return sliding(3) + "#EXT-X-ENDLIST\n" })
	if _, err := f.Await(t.Context(), master); !errors.Is(err, ErrEnded) {
		t.Errorf("got %v", err)
	}
}

// misdating follows a playlist for some time, whose stamps lose time against the clock. It tells by how much its sure dates are off at worst.
func misdating(t *testing.T, length time.Duration, lost func(since time.Duration) time.Duration) (worst time.Duration, doubted bool, err error) {
	synctest.Test(t, func(t *testing.T) {
		f, zero := following(func(since time.Duration) string { return sliding(int((since - lost(since)) / s / 2)) })
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		start, _ := f.Await(ctx, master)
		seenLate := time.Since(zero) % (2 * s)
		err = f.Watch(ctx, start, func(n News) {
			if doubted = doubted || n.Doubted; !n.Doubted {
				worst = max(worst, (seenLate + f.Drift() - lost(time.Since(zero))).Abs())
			}
		})
	})
	return worst, doubted, err
}

func TestAPlaylistsDriftIsFollowed(t *testing.T) {
	for _, sign := range []time.Duration{-1, 0, 1} {
		worst, doubted, err := misdating(t, 10*time.Minute, func(since time.Duration) time.Duration { return sign * since / mostDrift })
		if worst > lookEvery+lookEvery/2+10*time.Millisecond || doubted || errors.Is(err, ErrBreak) {
			t.Errorf("losing %d ms a second, it is %v off, and doubted: %v: %v", sign, worst, doubted, err)
		}
	}
}

func TestAPlaylistThatHasDriftedThroughItsLagIsOpenedAnew(t *testing.T) {
	if _, _, err := misdating(t, 80*time.Minute, func(since time.Duration) time.Duration { return since / mostDrift }); !errors.Is(err, ErrBreak) {
		t.Error(err)
	}
}

// Each News holds for what is shown until the next, which was filmed a lag earlier.
func TestAShortHiddenLossInAPlaylistIsDatedOrDoubted(t *testing.T) {
	for loss := time.Duration(0); loss <= 320*time.Millisecond; loss += 20 * time.Millisecond {
		for try := range 12 {
			opened, at := time.Duration(try%4)*33*time.Millisecond, []time.Duration{9 * s, 8*s + 10*time.Millisecond, 8*s + 200*time.Millisecond}[try/4]
			synctest.Test(t, func(t *testing.T) {
				lost := func(since time.Duration) time.Duration { return min(max(0, since)/at, 1) * loss }
				f, zero := following(func(since time.Duration) string { return sliding(int(max(min(since, at), since-loss) / s / 2)) })
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				time.Sleep(opened)
				start, _ := f.Await(ctx, master)
				seenLate := time.Since(zero) % (2 * s)
				_ = f.Watch(ctx, start, func(n News) {
					off := seenLate + f.Drift() - lost(time.Since(zero)+2*s-start.Lag)
					if !n.Doubted && off.Abs() > lookEvery || n.Doubted && loss < exact-closeLook {
						t.Fatalf("with %v lost, it is off by %v after %v, and doubted: %v", loss, off, time.Since(zero), n.Doubted)
					}
				})
			})
		}
	}
}

func TestTheBestVariantThatCanBeFetchedIsFollowed(t *testing.T) {
	for variants, want := range map[string]int{
		"BANDWIDTH=9,RESOLUTION=640x360 a BANDWIDTH=5,RESOLUTION=1280x720 b":                                      2,
		"BANDWIDTH=1,AVERAGE-BANDWIDTH=9 a BANDWIDTH=3 b BANDWIDTH=2 c":                                           2,
		"BANDWIDTH=9,RESOLUTION=3840x2160 a BANDWIDTH=1,RESOLUTION=1280x720 b BANDWIDTH=5,RESOLUTION=1920x1080 c": 3,
		"BANDWIDTH=1,RESOLUTION=640x360 a BANDWIDTH=9,RESOLUTION=3840x2160 b":                                     2,
		"BANDWIDTH=1,RESOLUTION=640x360 a BANDWIDTH=9,RESOLUTION=1280x720 dead BANDWIDTH=5,RESOLUTION=960x540 c":  3,
	} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := following(func(since time.Duration) string { return sliding(int(since / s / 2)) })
			fetch := f.Fetch
			f.Fetch = func(ctx context.Context, at *url.URL) (string, *url.URL, error) {
				if at == master {
					return "#EXTM3U\n" + strings.ReplaceAll(strings.ReplaceAll(" "+variants, " B", " #EXT-X-STREAM-INF:B"), " ", "\n"), at, nil
				}
				return fetch(ctx, at)
			}
			if _, err := f.Await(t.Context(), master); err != nil || f.variant != want {
				t.Errorf("of %s it follows number %d: %v", variants, f.variant, err)
			}
		})
	}
}
