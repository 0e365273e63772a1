package camera

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

var (
	bytesMetric    = prometheus.NewDesc("kestrel_encoder_bytes_total", "What the encoder has made of each track.", []string{"feed", "track"}, nil)
	picturesMetric = prometheus.NewDesc("kestrel_encoder_pictures_total", "The pictures that have come from the source.", []string{"feed"}, nil)
	levelMetric    = prometheus.NewDesc("kestrel_encoder_sound_peak_dbfs", "The loudest sample of each sound in the last 2 to 4 s, and -96 for none.", []string{"feed", "track"}, nil)
)

// peakTime is for how long a peak is held, at least.
const peakTime = 2 * time.Second

// meter has one feed's metrics. It is safe for concurrent use, and a nil one measures nothing.
type meter struct {
	feed string

	mu    sync.Mutex
	bytes map[media.Track]int
	received
	readings []received // at the starts of the last segments
	peaks    []peak     // by sound
}

// received counts what has come from the source.
type received struct {
	pictures, codedBytes int
	by                   time.Time
}

// peak has the loudest samples of a stretch of peakTime, and of the one before it.
type peak struct {
	from         time.Time
	now, earlier int
}

func (p *peak) turn() {
	if passed := time.Since(p.from); passed >= 2*peakTime {
		*p = peak{from: time.Now()}
	} else if passed >= peakTime {
		*p = peak{from: p.from.Add(peakTime), earlier: p.now}
	}
}

func (p *peak) dBFS() int {
	p.turn()
	return int(math.Round(20 * math.Log10(max(0.5, float64(max(p.now, p.earlier)))/(1<<15))))
}

func newMeter(feed string, sounds int) *meter {
	return &meter{feed: feed, bytes: map[media.Track]int{}, peaks: make([]peak, sounds)}
}

func (m *meter) update(change func()) {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		change()
	}
}

func (m *meter) picture() { m.update(func() { m.pictures++ }) }

func (m *meter) coded(bytes int) { m.update(func() { m.codedBytes += bytes }) }

// signal is to be asked as each segment begins, and goes by the last two. It is nil for the first after a pause.
func (m *meter) signal() (s *ingest.Signal) {
	m.update(func() {
		m.by = time.Now()
		m.readings = slices.DeleteFunc(m.readings, func(r received) bool { return m.by.Sub(r.by) > 5*plan.SegmentTime/2 })
		m.readings = append(m.readings, m.received)
		first := m.readings[0]
		if seconds := m.by.Sub(first.by).Seconds(); seconds >= plan.SegmentTime.Seconds()/2 {
			s = &ingest.Signal{
				Kbps: plan.Kbps(float64(m.codedBytes-first.codedBytes) * 8 / 1000 / seconds), FPS: int(math.Round(float64(m.pictures-first.pictures) / seconds)),
				PeakDBFS: m.peaks[0].dBFS(),
			}
		}
	})
	return s
}

// hear takes samples of 16 bits.
func (m *meter) hear(sound int, samples []byte) {
	m.update(func() {
		p := &m.peaks[sound]
		for p.turn(); len(samples) >= 2; samples = samples[2:] {
			sample := int(int16(binary.LittleEndian.Uint16(samples)))
			p.now = max(p.now, sample, -sample)
		}
	})
}

func (m *meter) part(feed ingest.Feed, part ingest.Part) {
	m.update(func() {
		next := func(t media.Track) { m.bytes[t], part = m.bytes[t]+len(part[0]), part[1:] }
		for rung, init := range feed.Inits {
			if init != nil {
				next(media.Track(rung))
			}
		}
		for i := range feed.Sound {
			next(media.FirstSound + media.Track(i))
		}
		for i := range feed.Captions {
			next(media.FirstCaptions + media.Track(i))
		}
	})
}

// meters collects those of the feeds that run.
type meters struct{ sync.Map }

func (*meters) Describe(chan<- *prometheus.Desc) {}

func (ms *meters) Collect(to chan<- prometheus.Metric) {
	var all []prometheus.Metric
	for _, value := range ms.Range {
		m := value.(*meter)
		m.update(func() {
			all = append(all, prometheus.MustNewConstMetric(picturesMetric, prometheus.CounterValue, float64(m.pictures), m.feed))
			for t, bytes := range m.bytes {
				all = append(all, prometheus.MustNewConstMetric(bytesMetric, prometheus.CounterValue, float64(bytes), m.feed, t.String()))
			}
			for i := range m.peaks {
				all = append(all, prometheus.MustNewConstMetric(levelMetric, prometheus.GaugeValue, float64(m.peaks[i].dBFS()), m.feed, (media.FirstSound+media.Track(i)).String()))
			}
		})
	}
	for _, metric := range all {
		to <- metric
	}
}
