package record

import (
	"testing"
	"time"
)

func TestRecordsAreDatedByTheirFoldersClock(t *testing.T) {
	dir, now, date := t.TempDir(), time.Now(), time.Unix(1_000_000, 0)
	if err := (Terms{Clock: ClockReading(date, now), Durable: true}).Save(dir); err != nil {
		t.Fatal(err)
	}
	w, err := Create(dir, "c0")
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	w.Sync()
	if got := w.Seconds(now.Add(90 * time.Second)); got != 1_000_090 {
		t.Errorf("90 s after the clock read 1000000, a record is dated %f", got)
	}
	if off := w.terms.Clock.When(date).Sub(now); off != 0 {
		t.Errorf("the date is taken for a moment %v away", off)
	}
}
