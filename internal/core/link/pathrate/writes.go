package pathrate

import "time"

// writes remembers when a path's last bytes were written, to tell those that should have arrived from those that cannot have yet.
type writes struct {
	// last is a ring, with the newest at next-1. Writes that follow each other closely share a place, and the time of its first.
	last [8]write
	next int
}

type write struct {
	at    time.Duration
	bytes int
}

func (w *writes) add(now, roundTrip time.Duration, bytes int) {
	places := len(w.last)
	if newest := &w.last[(w.next+places-1)%places]; newest.bytes > 0 && now <= newest.at+roundTrip/time.Duration(places-1) {
		newest.bytes += bytes
		return
	}
	w.last[w.next], w.next = write{now, bytes}, (w.next+1)%places
}

func (w *writes) since(t time.Duration) (bytes int) {
	for _, write := range w.last {
		if write.at > t {
			bytes += write.bytes
		}
	}
	return bytes
}
