package main

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"time"
)

// report prints a line for each job as it ends, the whole log of each that fails, and the totals.
type report struct {
	out   io.Writer
	began time.Time
	// bugs has it name each test's verdict, and take a skip for a failure.
	bugs bool

	passed, skipped int
	failures        []string
}

const columns = "      start   wall    cpu  mean  peak  cores  job"

var verdictLine = regexp.MustCompile(`--- (PASS|FAIL|SKIP): ([^\s/]+) \(`)

// ended counts a job's tests. One that gave no verdict has failed, whatever its process says.
func (r *report) ended(j *job, log string, err error) {
	output, _ := os.ReadFile(log) // with no log there are no verdicts
	verdicts := map[string]string{}
	for _, line := range verdictLine.FindAllSubmatch(output, -1) {
		verdicts[string(line[2])] = string(line[1])
	}
	before := len(r.failures)
	for _, name := range j.tests {
		switch verdict := verdicts[name]; {
		case verdict == "PASS":
			r.passed++
		case verdict == "SKIP" && !r.bugs:
			r.skipped++
		case verdict == "FAIL":
			r.failures = append(r.failures, j.dir+" "+name)
		default:
			r.failures = append(r.failures, j.dir+" "+name+" gave no verdict")
		}
	}
	if err != nil && len(r.failures) == before {
		r.failures = append(r.failures, fmt.Sprint(j.name, ": ", err))
	} else if j.tests == nil && !j.builds {
		r.passed++
	}
	verdict := "ok"
	if len(r.failures) > before {
		verdict = "FAIL"
		fmt.Fprintf(r.out, "%s\n", output)
	}
	u := j.usage
	fmt.Fprintf(r.out, "%-4s %6.0f %6.1f %6.1f %5.1f %5.1f %6.3g  %s\n", verdict, j.began.Sub(r.began).Seconds(), u.wall.Seconds(), u.cpu, u.cpu/u.wall.Seconds(), u.peak, j.reserved(), j.name)
}

func (r *report) unbuilt(j *job) {
	if !j.builds {
		r.failures = append(r.failures, j.name+" was not built")
	}
}

// reserved is how many cores a job kept from others.
func (j *job) reserved() float64 { return min(j.cores, float64(laneWidth*len(j.lanes))) }

// close prints the totals of each kind of job, and last the count of tests.
func (r *report) close(jobs []*job, cores int) {
	type total struct {
		jobs                     int
		wall, cpu, reserved, end float64
	}
	var kinds []string
	totals := map[string]*total{}
	for _, j := range jobs {
		kind := fmt.Sprint("cores=", j.cores)
		switch {
		case j.began.IsZero():
			continue
		case j.builds:
			kind = "builds"
		case j.cores == 0:
			kind = "virtual"
		}
		if totals[kind] == nil {
			kinds, totals[kind] = append(kinds, kind), &total{}
		}
		t, wall := totals[kind], j.usage.wall.Seconds()
		*t = total{t.jobs + 1, t.wall + wall, t.cpu + j.usage.cpu, t.reserved + wall*j.reserved(), max(t.end, j.began.Sub(r.began).Seconds()+wall)}
	}
	fmt.Fprintf(r.out, "\n%-11s %5s %7s %7s %9s %9s\n", "in seconds", "jobs", "wall", "cpu", "reserved", "last end")
	for _, kind := range kinds {
		t := totals[kind]
		fmt.Fprintf(r.out, "%-11s %5d %7.0f %7.0f %9.0f %9.0f\n", kind, t.jobs, t.wall, t.cpu, t.reserved, t.end)
	}
	fmt.Fprintf(r.out, "It took %v on %d cores. %d tests skipped themselves.\n", time.Since(r.began).Round(time.Second), cores, r.skipped)
	for _, failure := range r.failures {
		fmt.Fprintln(r.out, "FAIL", failure)
	}
	fmt.Fprintf(r.out, "%d passed, %d failed\n", r.passed, len(r.failures))
}
