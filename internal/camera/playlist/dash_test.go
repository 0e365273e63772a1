package playlist

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var manifest = &url.URL{Scheme: "http", Host: "camera", Path: "/live/a.mpd"}

// packaging is following for DASH. Each segment holds its own address.
func packaging(text func(since time.Duration) string, has func(path string, since time.Duration) bool) (*Follower, time.Time) {
	f, zero := following(text)
	f.Open = func(_ context.Context, at *url.URL) (io.ReadCloser, error) {
		if has != nil && !has(at.Path, time.Since(zero)) {
			return nil, errors.New("not found")
		}
		return io.NopCloser(strings.NewReader(at.Path)), nil
	}
	return f, zero
}

// set lists so many segments of 2 s.
func set(kind string, count time.Duration) string {
	return fmt.Sprintf(`<AdaptationSet contentType="%s"><SegmentTemplate timescale="10" initialization="$RepresentationID$" media="$RepresentationID$-$Number$">
		<SegmentTimeline><S d="20" r="%d"/></SegmentTimeline></SegmentTemplate><Representation id="%[1]s"/></AdaptationSet>`, kind, count-1)
}

func dynamic(sets ...string) string {
	return `<MPD type="dynamic"><Period>` + strings.Join(sets, "") + `</Period></MPD>`
}

// relayed watches for some time, and gives what the relay has at some paths, as each comes.
func relayed(t *testing.T, f *Follower, start Start, limit time.Duration, paths ...string) (got string, doubted bool, err error) {
	t.Helper()
	if start.Relay == nil {
		t.Fatalf("it gets %+v", start)
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	ended := make(chan error)
	go func() {
		err := f.WatchStamps(ctx, start, func(d bool) { doubted = doubted || d })
		cancel()
		ended <- err
	}()
	var bodies []string
	for _, path := range paths {
		w := httptest.NewRecorder()
		start.Relay.handler(func(error) { bodies = append(bodies, "failed") }).ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
		if w.Code == http.StatusOK {
			bodies = append(bodies, w.Body.String())
		}
	}
	err = <-ended
	return strings.Join(bodies, " "), doubted, err
}

func wantLag(t *testing.T, start Start, err error, filmed time.Time) {
	t.Helper()
	if err != nil || start.Lag != 6*s || (start.Due.Sub(filmed)-start.Lag).Abs() > closeLook {
		t.Fatalf("it gets %+v, which is %v after it was filmed: %v", start, start.Due.Sub(filmed), err)
	}
}

// The sound's segments appear a second before the pictures'.
func TestDASHIsDatedByItsPicturesAndRelayedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, zero := packaging(func(since time.Duration) string { return dynamic(set("audio", (since+s)/s/2), set("video", since/s/2)) }, nil)
		time.Sleep(200*s + s/2)
		start, err := f.Await(t.Context(), manifest)
		wantLag(t, start, err, zero.Add(200*s))
		const want = "/live/video /live/video-101 /live/audio /live/audio-101 /live/video-102 /live/audio-102 /live/video-103"
		if got, doubted, _ := relayed(t, f, start, 20*s, "/0/init", "/0/0", "/1/init", "/1/0", "/0/1", "/1/1", "/0/2"); got != want || doubted {
			t.Errorf("it relays %s, and is doubted: %v", got, doubted)
		}
	})
}

func TestDASHAddressesFollowEveryLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, zero := packaging(func(since time.Duration) string {
			return fmt.Sprintf(`<MPD type="dynamic"><BaseURL>../a/</BaseURL><BaseURL>/mirror/</BaseURL><Period><BaseURL>b/</BaseURL>
				<SegmentTemplate timescale="10" presentationTimeOffset="1000" startNumber="0"/><AdaptationSet mimeType="video/mp4">
				<SegmentTemplate media="$Bandwidth$$$$Number%%03d$-$Time$"/><Representation bandwidth="7"><BaseURL> c/ </BaseURL>
				<SegmentTemplate><SegmentTimeline><S t="1000" d="20"/><S d="20" r="%d"/></SegmentTimeline></SegmentTemplate>
				</Representation></AdaptationSet></Period></MPD>`, since/s/2-2)
		}, nil)
		time.Sleep(9 * s)
		start, err := f.Await(t.Context(), manifest)
		wantLag(t, start, err, zero.Add(8*s))
		if got, _, _ := relayed(t, f, start, s, "/0/0"); got != "/a/b/c/7$004-1080" || start.From != 108*s {
			t.Errorf("it relays %s, from the stamp %v", got, start.From)
		}
	})
}

func TestALostSegmentIsLeftOutUnlessItIsTheFirst(t *testing.T) {
	for lost, want := range map[string]string{"/live/video-5": "failed /live/video-6 /live/video-7", "/live/video-6": "/live/video-5 /live/video-7"} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := packaging(func(since time.Duration) string { return dynamic(set("video", since/s/2)) },
				func(path string, _ time.Duration) bool { return path != lost })
			time.Sleep(9 * s)
			start, _ := f.Await(t.Context(), manifest)
			if got, _, _ := relayed(t, f, start, 20*s, "/0/0", "/0/1", "/0/2"); got != want {
				t.Errorf("without %s it relays %s", lost, got)
			}
		})
	}
}

func TestDASHPlaysWhileItsSoundIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := packaging(func(since time.Duration) string {
			return dynamic(set("video", since/s/2), set("audio", max(5, since/s/2*min(1, since/s/40))))
		}, nil)
		time.Sleep(5 * s)
		for _, tracks := range []int{2, 1, 2} {
			start, _ := f.Await(t.Context(), manifest)
			if _, _, _ = relayed(t, f, start, time.Minute); len(start.Relay.queues) != tracks {
				t.Errorf("it has %d tracks, want %d", len(start.Relay.queues), tracks)
			}
		}
	})
}

// The server's clock is wrong. Its camera dies after 40 s.
func TestDASHWithNoTimelineIsDatedByItsSegments(t *testing.T) {
	for _, wrong := range []time.Duration{0, -1500 * time.Millisecond, 7 * s, -15 * s} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now().Add(wrong).Format(time.RFC3339Nano)
			f, zero := packaging(func(time.Duration) string {
				return `<MPD type="dynamic" availabilityStartTime="` + began + `"><Period start="PT0.0S"><AdaptationSet contentType="video">
					<SegmentTemplate duration="2" media="$Number%02d$"/></AdaptationSet></Period></MPD>`
			}, func(path string, since time.Duration) bool {
				return path <= fmt.Sprintf("/live/%02d", min(since, 40*s)/s/2)
			})
			time.Sleep(21 * s)
			start, err := f.Await(t.Context(), manifest)
			wantLag(t, start, err, zero.Add(22*s))
			if got, doubted, _ := relayed(t, f, start, 30*s, "/0/0", "/0/1"); got != "/live/12 /live/13" || doubted {
				t.Errorf("with a clock that is %v off, it relays %s, and is doubted: %v", wrong, got, doubted)
			}
			if _, err := f.Await(t.Context(), manifest); !errors.Is(err, ErrStill) {
				t.Errorf("with a clock that is %v off, its dead camera gives %v", wrong, err)
			}
		})
	}
}

func TestDASHWhoseSegmentsAreNotFoundIsLeftToFfmpeg(t *testing.T) {
	for _, answers := range []bool{false, true} {
		f, _ := packaging(func(time.Duration) string {
			return dynamic(`<AdaptationSet contentType="video"><SegmentTemplate duration="2" media="$Number$"/></AdaptationSet>`)
		}, func(string, time.Duration) bool { return answers })
		if start, err := f.Await(t.Context(), manifest); err != nil || !start.Live || start.Relay != nil || start.Lag != 0 {
			t.Errorf("if the server has any name: %v, it gets %+v: %v", answers, start, err)
		}
	}
}

// A second period begins after 20 s.
func TestDASHWithSeveralPeriodsHasAKnownLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, zero := packaging(func(since time.Duration) string {
			if since < 22*s {
				return dynamic(set("video", since/s/2))
			}
			return dynamic(set("video", 10), `</Period><Period id="b"><BaseURL>b/</BaseURL>`, set("video", since/s/2-10))
		}, nil)
		time.Sleep(17 * s)
		start, _ := f.Await(t.Context(), manifest)
		if got, _, err := relayed(t, f, start, time.Minute, "/0/0", "/0/1", "/0/2"); got != "/live/video-9 /live/video-10" || !errors.Is(err, ErrBreak) {
			t.Errorf("it relays %s, and ends: %v", got, err)
		}
		start, err := f.Await(t.Context(), manifest)
		wantLag(t, start, err, zero.Add(22*s))
		if got, _, _ := relayed(t, f, start, s, "/0/0"); got != "/live/b/video-2" {
			t.Errorf("it goes on with %s", got)
		}
	})
}

func FuzzManifest(f *testing.F) {
	f.Add(dynamic(set("video", 3), set("audio", 1<<62)))
	f.Add(dynamic(`<AdaptationSet contentType="video"><SegmentTemplate duration="2" media="$Number%02d$"/></AdaptationSet>`, set("audio", 3)))
	f.Fuzz(func(t *testing.T, text string) {
		f, _ := packaging(func(time.Duration) string { return text }, func(path string, _ time.Duration) bool { return len(path)%2 == 0 })
		f.address = manifest
		if _, _, err := f.look(t.Context()); err == nil {
			if start := f.startByStamps(); start.Relay != nil && len(start.Relay.queues) == 0 {
				t.Error("it relays no pictures")
			}
		}
	})
}

func TestDASHWithNoTimelineGoesOnPastLostSegments(t *testing.T) {
	for lost, want := range map[string]string{"13": "/live/12 /live/14 /live/15", "13 14": "/live/12 /live/15"} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now().Format(time.RFC3339)
			f, _ := packaging(func(time.Duration) string {
				return `<MPD type="dynamic" availabilityStartTime="` + began + `"><Period><AdaptationSet contentType="video">
					<SegmentTemplate duration="2" media="$Number%02d$"/></AdaptationSet></Period></MPD>`
			}, func(path string, since time.Duration) bool {
				return path <= fmt.Sprintf("/live/%02d", since/s/2) && !strings.Contains(lost, strings.TrimPrefix(path, "/live/"))
			})
			time.Sleep(21 * s)
			start, _ := f.Await(t.Context(), manifest)
			got, doubted, err := relayed(t, f, start, 30*s, "/0/0", "/0/1", "/0/2", "/0/3")
			if got != want || doubted || errors.Is(err, ErrBreak) {
				t.Errorf("without %s it relays %s, is doubted: %v, and ends: %v", lost, got, doubted, err)
			}
		})
	}
}

func TestDASHWhoseAddressesAreNoURLsIsLeftToFfmpeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, zero := packaging(func(since time.Duration) string {
			return dynamic(strings.Replace(set("video", since/s/2), `media="`, `media="100%`, 1))
		}, nil)
		time.Sleep(9 * s)
		start, err := f.Await(t.Context(), manifest)
		if wantLag(t, start, err, zero.Add(8*s)); start.Relay != nil {
			t.Error("it is relayed")
		}
	})
}

func TestAnEarlierRunsSegmentsAreNotTakenForNew(t *testing.T) { wantNoLeftovers(t, true) }

func TestAnEarlierRunsSegmentsAreKnownThoughTheServerTellsNoTimes(t *testing.T) {
	wantNoLeftovers(t, false)
}

// An earlier run of the packager has left the segments from 15 on.
func wantNoLeftovers(t *testing.T, tellsTimes bool) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		fresh := func(path string) bool { return path <= fmt.Sprintf("/live/%02d", time.Since(began)/s/2) }
		f, _ := packaging(func(time.Duration) string { return numberedFrom(began) },
			func(path string, _ time.Duration) bool { return fresh(path) || path >= "/live/15" })
		if open := f.Open; !tellsTimes { // otherwise both runs have the same bytes
			f.Open = func(ctx context.Context, at *url.URL) (io.ReadCloser, error) {
				if at.Path >= "/live/15" && !fresh(at.Path) {
					return io.NopCloser(strings.NewReader("old")), nil
				}
				return open(ctx, at)
			}
		}
		f.Stored = func(_ context.Context, at *url.URL) time.Time {
			if !tellsTimes {
				return time.Time{}
			} else if at.Path == manifest.Path {
				return began
			} else if fresh(at.Path) {
				return time.Now()
			}
			return began.Add(-s)
		}
		time.Sleep(21 * s)
		start, _ := f.Await(t.Context(), manifest)
		if _, doubted, err := relayed(t, f, start, 30*s); doubted || errors.Is(err, ErrBreak) || f.last.found < 25 {
			t.Errorf("it finds %d, is doubted: %v, and ends: %v", f.last.found, doubted, err)
		}
	})
}

// ffmpeg asks for a segment only when that is due.
func TestASegmentOutlastsAShortOutageOfItsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := packaging(func(since time.Duration) string { return dynamic(set("video", since/s/2)) }, nil)
		time.Sleep(9 * s)
		start, _ := f.Await(t.Context(), manifest)
		time.Sleep(time.Until(start.Due))
		open, back := f.Open, time.Now().Add(3*s)
		f.Open = func(ctx context.Context, at *url.URL) (io.ReadCloser, error) {
			if time.Now().Before(back) {
				return nil, ErrAway
			}
			return open(ctx, at)
		}
		if got, _, _ := relayed(t, f, start, 10*s, "/0/0"); got != "/live/video-5" {
			t.Errorf("it relays %q", got)
		}
	})
}

// The packager has run for 20 s, and no earlier run has left anything.
func TestDASHPlaysThoughItsServersTimesAreWrong(t *testing.T) {
	for name, stored := range map[string]func(began time.Time, at *url.URL) time.Time{
		"all has one time":          func(began time.Time, _ *url.URL) time.Time { return began.Add(-s) },
		"its clock is an hour slow": func(time.Time, *url.URL) time.Time { return time.Now().Add(-time.Hour) },
		"only segments are of 1970": func(_ time.Time, at *url.URL) time.Time {
			if at.Path == manifest.Path {
				return time.Now()
			}
			return time.Unix(0, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				f, _ := packaging(func(time.Duration) string { return numberedFrom(began) },
					func(path string, since time.Duration) bool { return path <= fmt.Sprintf("/live/%02d", since/s/2) })
				f.Stored = func(_ context.Context, at *url.URL) time.Time { return stored(began, at) }
				time.Sleep(21 * s)
				if start, err := f.Await(t.Context(), manifest); start.Relay == nil {
					t.Errorf("it finds no segment: %v", err)
				} else if got, _, _ := relayed(t, f, start, 10*s, "/0/0", "/0/1"); got != "/live/12 /live/13" {
					t.Errorf("it relays %q", got)
				}
			})
		})
	}
}

func numberedFrom(began time.Time) string {
	return `<MPD type="dynamic" availabilityStartTime="` + began.Format(time.RFC3339) + `"><Period><AdaptationSet contentType="video">
		<SegmentTemplate duration="2" media="$Number%02d$"/></AdaptationSet></Period></MPD>`
}

func TestOfLiveDASHTheLargestPictureIsRelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := packaging(func(since time.Duration) string {
			return dynamic(strings.Replace(set("video", since/s/2), `<Representation id="video"/>`,
				`<Representation id="small" width="320" height="180"/><Representation id="large" width="1280" height="720"/>`, 1))
		}, nil)
		time.Sleep(9 * s)
		start, _ := f.Await(t.Context(), manifest)
		if got, _, _ := relayed(t, f, start, s, "/0/init", "/0/0"); got != "/live/large /live/large-5" {
			t.Errorf("it relays %s", got)
		}
	})
}

// An earlier run has left so many segments. This one dies after 40 s, and its server makes each answer's time up.
func TestLeftoversAreNeverRelayedWhereverTheyEnd(t *testing.T) {
	for _, left := range []int{10, 12, 13, 18, 99} {
		for _, wrong := range []time.Duration{0, 5 * s, -5 * s} {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now().Add(wrong)
				f, zero := following(func(time.Duration) string { return numberedFrom(began) })
				f.Stored = func(context.Context, *url.URL) time.Time { return time.Now() }
				f.Open = func(_ context.Context, at *url.URL) (io.ReadCloser, error) {
					switch n := number(strings.TrimPrefix(at.Path, "/live/")); {
					case n <= int(min(time.Since(zero), 40*s)/s/2):
						return io.NopCloser(strings.NewReader(fmt.Sprint(n))), nil
					case n <= left:
						return io.NopCloser(strings.NewReader("old")), nil
					}
					return nil, errors.New("not found")
				}
				time.Sleep(21 * s)
				start, err := f.Await(t.Context(), manifest)
				first := int(time.Since(zero)/s/2) + 1
				wantLag(t, start, err, zero.Add(time.Duration(first-1)*2*s))
				got, doubted, _ := relayed(t, f, start, time.Minute, "/0/0", "/0/1", fmt.Sprint("/0/", 20-first), fmt.Sprint("/0/", 21-first))
				if want := fmt.Sprint(first, first+1, 20); got != want || doubted {
					t.Errorf("with %d left and a clock %v off, it relays %s, want %s, and is doubted: %v", left, wrong, got, want, doubted)
				}
				if _, err := f.Await(t.Context(), manifest); !errors.Is(err, ErrStill) {
					t.Errorf("with %d left and a clock %v off, its dead camera gives %v", left, wrong, err)
				}
			})
		}
	}
}

// The server keeps five segments, or all.
func TestDASHWithNoTimelineHasAKnownLag(t *testing.T) {
	list := func(since time.Duration) string {
		count := int(since / s / 2)
		text := fmt.Sprintf(`<SegmentList timescale="10" duration="20" startNumber="%d"><Initialization sourceURL="a$b"/>`, count-4)
		for n := count - 4; n <= count; n++ {
			text += fmt.Sprintf(`<SegmentURL media="%02d"/>`, n)
		}
		return dynamic(`<AdaptationSet contentType="video"><Representation>` + text + `</SegmentList></Representation></AdaptationSet>`)
	}
	for name, c := range map[string]struct {
		wrong            time.Duration // its packager's clock
		list, early, all bool
		tellsClock       bool
	}{
		"a list": {list: true}, "low latency": {early: true}, "a clock that is ahead": {wrong: time.Minute, tellsClock: true},
		"one that is behind": {wrong: -time.Hour, tellsClock: true}, "one that is ahead and not told": {wrong: time.Minute, all: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			text := numberedFrom(time.Now().Add(c.wrong))
			f, zero := packaging(func(since time.Duration) string {
				if c.list {
					return list(since)
				} else if c.early {
					return strings.Replace(text, ` media=`, ` availabilityTimeOffset="1.9" media=`, 1)
				}
				return text
			}, func(path string, since time.Duration) bool {
				age := int(since/s/2) - number(strings.TrimPrefix(path, "/live/"))
				return path == "/live/a$b" || 0 <= age && (age < 5 || c.all)
			})
			if c.tellsClock {
				f.Clock = func(context.Context, *url.URL) time.Time { return time.Now().Add(c.wrong) }
			}
			time.Sleep(121 * s)
			start, err := f.Await(t.Context(), manifest)
			wantLag(t, start, err, zero.Add(122*s))
			got, doubted, _ := relayed(t, f, start, 30*s, "/0/init", "/0/0", "/0/1")
			if got != map[bool]string{true: "/live/a$b"}[c.list]+" /live/62 /live/63" || doubted != c.early {
				t.Errorf("with %s it relays %s, and is doubted: %v", name, got, doubted)
			}
		})
	}
}
