package schedule

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

func entitled(e Entitlement) *Account {
	a := &Account{}
	a.Entitle(0, e)
	return a
}

func always(string) bool { return true }

func TestEarliestReadyDeadlineFirst(t *testing.T) {
	var q Queue[string]
	a := entitled(Entitle(800, 800, 800))
	for name, due := range map[string]time.Duration{"buffered": 3000 * ms, "tap": 0, "second": 2000 * ms} {
		q.Add(&Item[string]{Value: name, Account: a, Bytes: 1}, due)
	}
	if got := q.Next(0, always).Value; got != "tap" {
		t.Errorf("first is %s", got)
	}
	if got := q.Next(0, func(name string) bool { return name != "tap" }).Value; got != "second" {
		t.Errorf("with the tap's path full, first is %s", got)
	}
}

func TestAFalseDeadlineWinsOnlyTheEntitlement(t *testing.T) {
	var q Queue[string]
	e := Entitle(1000, 1000, 800)
	liar := &Item[string]{Value: "liar", Account: entitled(e), Bytes: 1 << 30}
	honest := &Item[string]{Value: "honest", Account: entitled(Entitle(8000, 8000, 800)), Bytes: 1 << 30}
	q.Add(liar, -time.Hour)
	q.Add(honest, time.Hour)
	const span = time.Minute
	for now := time.Duration(0); now < span; now += ms { // 8 Mbit/s
		q.Sent(now, q.Next(now, always), 1000)
	}
	if got, most := 1<<30-liar.Bytes, e.BurstBytes+e.Kbps.Bytes(span)+1000; got > most || got < most*9/10 {
		t.Errorf("the liar got %d bytes, and is entitled to %d", got, most)
	}
}

func TestATicketOnManyPhonesGetsOnlyItsEntitlement(t *testing.T) {
	var q Queue[string]
	e := Entitle(1000, 1000, 800)
	it := &Item[string]{Account: entitled(e), Bytes: 1 << 30}
	it.Account.Connections = onePhone + 1
	q.Add(it, 0)
	const span = time.Minute
	for now := time.Duration(0); now < span; now += ms { // 8 Mbit/s, which nobody else wants
		if q.Next(now, always) == it {
			q.Sent(now, it, 1000)
		}
	}
	if got, most := 1<<30-it.Bytes, e.BurstBytes+e.Kbps.Bytes(span)+1000; got > most || got < most*9/10 {
		t.Errorf("the phones got %d bytes, and are entitled to %d", got, most)
	}
}

func TestIdleCapacityIsFree(t *testing.T) {
	var q Queue[string]
	it := &Item[string]{Value: "waiting", Account: &Account{}, Bytes: 5000}
	q.Add(it, 0)
	if q.Next(0, always) != it {
		t.Fatal("an idle link serves nobody")
	}
	q.Sent(0, it, 5000)
	if it.Account.Entitle(0, Entitlement{Kbps: 1, BurstBytes: 1}); !it.Within(0) {
		t.Error("idle capacity left a debt")
	}
}

func TestSurvey(t *testing.T) {
	var q Queue[string]
	add := func(name string, a *Account, bytes int, due time.Duration) {
		q.Add(&Item[string]{Value: name, Account: a, Bytes: bytes}, due)
	}
	rich := Entitlement{Kbps: 8000, BurstBytes: 1 << 20}
	add("beyond", &Account{}, 1<<20, -ms)
	add("tap", entitled(rich), 300_000, 0)
	add("tight", entitled(rich), 200_000, 700*ms)
	add("easy", entitled(rich), 100_000, 3000*ms)
	waits := map[string]time.Duration{}
	load := q.Survey(0, 8000, 0, func(it *Item[string], wait time.Duration) { waits[it.Value] = wait })
	for name, want := range map[string]time.Duration{"tap": 0, "tight": 300 * ms, "easy": 500 * ms, "beyond": 1800 * ms} {
		if waits[name] != want {
			t.Errorf("%s waits %v, want %v", name, waits[name], want)
		}
	}
	if want := (Load{Backlog: 600 * ms, Slack: 400 * ms}); load != want {
		t.Errorf("got %+v, want %+v", load, want)
	}
}

func TestWaitAgreesWithSurveyWithinEntitlements(t *testing.T) {
	var q Queue[int]
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 200 {
		it := &Item[int]{Value: i, Account: entitled(Entitle(3000, 3000, 800)), Bytes: 1 + random.IntN(750_000), Stuck: i%7 == 0}
		q.Add(it, time.Duration(random.IntN(4000))*ms)
	}
	q.Survey(0, 250_000, 0, func(it *Item[int], wait time.Duration) {
		if quick := q.Wait(0, it, 250_000); quick != wait {
			t.Errorf("item %d waits %v, and Wait says %v", it.Value, wait, quick)
		}
	})
}

func TestAWaitForIdleCapacityIsForetold(t *testing.T) {
	var q Queue[string]
	it := &Item[string]{Account: &Account{}, Bytes: 21_000, SegmentBytes: 1000}
	for q.Add(it, 0); q.Next(0, always) == it; {
		q.Sent(0, it, 100)
	}
	if wait := q.Wait(0, it, 8000); it.Bytes != 1000 || wait != perSegment {
		t.Errorf("%d bytes are left, and are said to wait %v", it.Bytes, wait)
	}
}
