package fans

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

const scrapeS = 5 // as in deploy/prometheus/prometheus.yml

// scrapes is what Prometheus would have stored of a hall: for each series, its value in each round. promtool then runs the
// shipped rules over it, on a clock that starts with the hall's.
type scrapes struct {
	h *fansHall

	mu     sync.Mutex // guards the rest
	series map[string]map[int]float64
	wanted []string // promtool's tests
}

func (h *fansHall) scrape() *scrapes {
	s := &scrapes{h: h, series: map[string]map[int]float64{}}
	for _, n := range h.Nodes() {
		h.work.Go(func() {
			client := &http.Client{Timeout: scrapeS * time.Second * 9 / 10}
			for round := 0; h.until(float64(round * scrapeS)); round++ {
				status, text, err := fansGet(h.ctx, client, "http://"+n.Ops+"/metrics")
				if text += "up 1\n"; err != nil || status != http.StatusOK {
					text = "up 0\n"
				}
				s.store(n.Name, round, text)
			}
		})
	}
	return s
}

func (s *scrapes) store(instance string, round int, text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for line := range strings.Lines(text) {
		space := strings.LastIndexByte(line, ' ')
		if !strings.HasPrefix(line, "kestrel_") && !strings.HasPrefix(line, "up ") {
			continue
		}
		name, labels, _ := strings.Cut(strings.TrimSuffix(line[:space], "}"), "{")
		value, _ := strconv.ParseFloat(strings.TrimSpace(line[space:]), 64)
		if strings.HasSuffix(name, "_timestamp_seconds") && value > 0 {
			value -= float64(s.h.zero.Unix())
		}
		key := fmt.Sprintf(`%s{job="kestrel",instance=%q,%s}`, name, instance, labels)
		if s.series[key] == nil {
			s.series[key] = map[int]float64{}
		}
		s.series[key][round] = value
	}
}

// want says whether the alerts whose names match a pattern must have fired between a time and now.
func (s *scrapes) want(fired bool, pattern string, from float64) {
	s.h.wait(scrapeS + 1)
	at := int(s.h.now()/scrapeS) * scrapeS
	query := fmt.Sprintf(`max_over_time(ALERTS{alertname=~"Kestrel(%s)",alertstate="firing"}[%ds])`, pattern, at-int(from))
	test := fmt.Sprintf("{expr: '%s', eval_time: %ds}", query, at)
	if fired {
		test = fmt.Sprintf("{expr: 'max(%s)', eval_time: %ds, exp_samples: [{labels: '{}', value: 1}]}", query, at)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted = append(s.wanted, test)
}

func (s *scrapes) judge() {
	s.mu.Lock()
	defer s.mu.Unlock()
	rules, err := filepath.Abs("../../deploy/prometheus/alerts.yml")
	rig.Must(s.h.t, err)
	text := fmt.Appendf(nil, "rule_files: [%q]\nevaluation_interval: %ds\ntests:\n- interval: %[2]ds\n  promql_expr_test: [%s]\n  input_series:\n",
		rules, scrapeS, strings.Join(s.wanted, ", "))
	for _, key := range slices.Sorted(maps.Keys(s.series)) {
		values := slices.Repeat([]string{"stale"}, int(s.h.now()/scrapeS)+1)
		for round, value := range s.series[key] {
			values[round] = strconv.FormatFloat(value, 'f', -1, 64)
		}
		text = fmt.Appendf(text, "  - {series: %q, values: %s}\n", key, strings.Join(values, " "))
	}
	file := s.h.path("records", "alerts_test.yml")
	rig.Must(s.h.t, os.WriteFile(file, text, 0o600))
	if said, err := exec.Command("../../bin/promtool", "test", "rules", file).CombinedOutput(); err != nil {
		s.h.breach("P94", "%v: %s", err, said)
	}
	s.h.verdict()
}

// slowDisks has strace hold up every sync of some nodes, and returns what mends that.
func (h *fansHall) slowDisks(delay time.Duration, names []string) (mend func()) {
	var tracers []string
	for _, name := range names {
		tracers = append(tracers, "strace-"+name)
		h.launch("strace-"+name, "strace", "-f", "-o", os.DevNull, "-e", "trace=fsync,fdatasync",
			"-e", fmt.Sprint("inject=fsync,fdatasync:delay_enter=", delay.Microseconds()), "-p", strconv.Itoa(h.Pid(name)))
	}
	return func() { h.kill(tracers...) }
}

// Each alert's fault is applied to real nodes, and the alert must fire from what they serve. None may in the calm before.
func TestNightAlerts(t *testing.T) {
	nightly(t)
	n := &night{fansHall: fansOpen(t, fansSetup{})}
	s, side := n.scrape(), n.film("side")
	n.film("main")
	n.until(5)
	n.seat(8, "main", "side")
	n.until(35)
	s.want(false, ".*", 0)
	during := func(alerts string, fault func()) {
		from := n.now()
		fault()
		var all []func()
		for alert := range strings.FieldsSeq(alerts) {
			all = append(all, func() { s.want(true, alert, from) })
		}
		together(all...)
	}
	together(func() {
		during("TicketsRefused", func() {
			for end := n.now() + 165; n.now() < end; {
				_, ticket, from := n.newFan()
				for i, web := 0, n.web(from); i < 10 && n.wait(0.08); i++ {
					_, _, _ = fansGet(n.ctx, web, n.url("L0")+"/hls/"+ticket[:len(ticket)-8]+"AAAAAAAA/main/index.m3u8")
				}
			}
		})
	}, func() {
		during("CertificateExpiring LinkDegraded", func() {
			rig.Expire(t, n.path("L1"), "public.pem", "public", time.Now().Add(20*24*time.Hour))
			v := n.venueOf("L1")
			v.Links[1].Kbps /= 3
			rig.Must(t, v.Save(n.path("L1", node.VenueFile)))
			n.signal(syscall.SIGHUP, "L1")
			n.wait(70)
		})
		during("FeedStopped FansStalled", func() { side.stop(); n.wait(40) })
	}, func() {
		during("NodeNotReady", func() { defer n.cut([]string{"L2"}, n.names('o'))(); n.wait(55) })
		during("NodeDown", func() { n.fail("kill", "o1", 37) })
	}, func() {
		n.until(125) // a change of leader would restart the minute that KestrelLinkDegraded waits
		during("SlotsSlow", func() {
			mend := n.slowDisks(120*time.Millisecond, n.names('c')) // a commit waits for two or three syncs
			defer mend()
			n.wait(100)
		})
	})
	during("FansWithoutCapacity", func() { // apart from the others, since it degrades a link too
		setRate := func(kbps plan.Kbps) {
			v := n.venueOf("L3")
			v.Links[3].Kbps = kbps
			rig.Must(t, v.Save(n.path("L3", node.VenueFile)))
			n.signal(syscall.SIGHUP, "L3")
		}
		defer setRate(n.linkKbps)
		for range 6 {
			n.phone("L3").tap("main")
		}
		setRate(6 * n.ladder[0]) // headers take one of the places
		n.wait(42)
	})
	during("LeaderFlapping", func() {
		for range 8 {
			n.fail("kill", n.leader(), 1)
			n.wait(6)
		}
	})
	during("ControllersWaiting NoPlans", func() {
		n.kill("c0", "c1")
		n.Wipe("c1")
		n.start("c1")
		n.wait(40)
	})
	during("PlansMayBeLost", func() {
		_, err := n.command("c2", "resume")
		rig.Must(t, err)
		n.wait(15)
	})
	s.judge()
}
