package knob

import (
	"os"
	"strconv"
	"strings"
	"time"
)

var m = func() map[string]float64 {
	r := map[string]float64{}
	for _, e := range os.Environ() {
		if k, v, _ := strings.Cut(e, "="); strings.HasPrefix(k, "K_") {
			f, _ := strconv.ParseFloat(v, 64)
			r[k[2:]] = f
		}
	}
	return r
}()

func F(n string, d float64) float64 {
	if v, ok := m[n]; ok {
		return v
	}
	return d
}
func D(n string, d time.Duration) time.Duration {
	if v, ok := m[n]; ok {
		return time.Duration(v * 1e6)
	}
	return d
}
func On(n string) bool { return m[n] != 0 }
