package locator

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var (
	four, six = netip.MustParseAddr("10.30.0.7"), netip.MustParseAddr("2001:db8::7")
	now       = at(100)
)

func at(seconds int64) time.Time { return time.Unix(1_900_000_000+seconds, 0) }

func on(radio plan.LinkID, kbps plan.Kbps) *Place {
	return &Place{Known: true, Radio: radio, Kbps: kbps}
}

func told(news ...News) *Table {
	t := New()
	for _, n := range news {
		_ = t.Tell(now, n)
	}
	return t
}

func TestWhatBeganLastStandsInAnyOrder(t *testing.T) {
	news := []News{
		{Address: four, Station: "earlier", Place: on(9, 0), Since: at(0)},
		{Address: four, Station: "a", Place: on(1, 50_000), Since: at(1)},
		{Address: four, Station: "a", Place: on(1, 6000), Since: at(1)}, // the old radio goes on
		{Station: "a", Place: &Place{Radio: 1}, Since: at(1)},           // and says at last that it has left
		{Station: "a", Place: on(2, 80_000), Since: at(2)},
		{Address: six, Station: "a", Since: at(3)},
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		random.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
		table := told(news...)
		all, _ := table.After(0)
		for _, p := range []Place{table.Find(four), table.Find(six), told(all...).Find(netip.AddrFrom16(four.As16()))} {
			if !p.Known || p.Radio != 2 || p.Kbps != 80_000 {
				t.Fatalf("found %+v after %+v", p, news)
			}
		}
	}
}

func TestAStationThatHasLeftStaysAwayUntilItJoinsAgain(t *testing.T) {
	joined := News{Address: four, Place: on(1, 0), Since: at(1)}
	table := told(joined, News{Address: four, Place: &Place{}, Since: at(1)}, joined)
	if table.Find(four).Known {
		t.Error("a late update of its session brought it back")
	}
	if joined.Since = at(2); table.Tell(now, joined) != nil || !table.Find(four).Known {
		t.Error("it cannot join again")
	}
	if table.Sweep(now.Add(KeptFor + 1)); table.Find(four).Known || len(table.leases)+len(table.stations) > 0 {
		t.Error("it is never forgotten")
	}
}

func TestOnlyChangesOfPlaceArePassedOn(t *testing.T) {
	table := told(News{Address: four, Station: "a", Place: on(1, 50_000), Since: at(1)})
	all, version := table.After(0)
	before := table.Find(four)
	for _, n := range append(all, News{Station: "a", Place: on(1, 40_000), Since: at(0)}, News{Station: "a", Place: on(1, 0), Since: at(1)}) {
		_ = table.Tell(now, n)
	}
	if news, _ := table.After(version); news != nil {
		t.Errorf("two tables would pass %+v to and fro for ever", news)
	}
	if p := table.Find(four); p.Kbps != 40_000 || p.Rating == before.Rating {
		t.Errorf("a new rate gives %+v", p)
	}
}

func TestTablesThatHeardDifferentNewsComeToAgree(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		tables, versions, whole := [2]*Table{New(), New()}, [2]uint64{}, New()
		for range 8 {
			n := News{Address: four, Station: string(rune('a' + random.IntN(2))), Since: at(random.Int64N(6))}
			n.Place = &Place{Known: random.IntN(4) > 0, Radio: plan.LinkID(random.IntN(3))}
			_, _ = tables[random.IntN(2)].Tell(now, n), whole.Tell(now, n)
			for i, from := range tables {
				var news []News
				news, versions[i] = from.After(versions[i])
				for _, n := range news {
					_ = tables[1-i].Tell(now, n)
				}
			}
			for _, table := range tables {
				if got, want := table.Find(four), whole.Find(four); got.Known != want.Known || got.Known && got.Radio != want.Radio {
					t.Fatalf("seed %d: found %+v, but all the news gives %+v", seed, got, want)
				}
			}
		}
	}
}

func TestARadioThatWasNotListedIsNoDeparture(t *testing.T) {
	unlisted, listed := News{Address: four, Place: &Place{Name: "new"}, Since: at(1)}, News{Address: four, Place: on(0, 0), Since: at(1)}
	if !told(unlisted, listed).Find(four).Known || !told(listed, unlisted).Find(four).Known {
		t.Error("a table that does not list the radio overrules one that does")
	}
	if left := (News{Address: four, Place: &Place{}, Since: at(1)}); told(left, unlisted).Find(four).Name != "" {
		t.Error("a late update brings it back")
	}
}

func TestTablesAgreeOnASessionsLastSighting(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		tables, versions, last := [2]*Table{New(), New()}, [2]uint64{}, plan.LinkID(0)
		for _, seen := range random.Perm(6) {
			n := News{Address: four, Place: on(plan.LinkID(random.IntN(3)), 0), Since: at(random.Int64N(3)), Sighting: Sighting{"s", at(int64(10 + seen))}}
			if _ = tables[random.IntN(2)].Tell(now, n); seen == 5 {
				last = n.Place.Radio
			}
		}
		var news []News
		for i := range 8 {
			news, versions[i%2] = tables[i%2].After(versions[i%2])
			for _, n := range news {
				_ = tables[1-i%2].Tell(now, n)
			}
		}
		if a, b := tables[0].Find(four), tables[1].Find(four); a.Radio != last || b.Radio != last || news != nil {
			t.Fatalf("seed %d: found %+v and %+v, want radio %d, and %+v is still passed on", seed, a, b, last, news)
		}
	}
}

func TestALargeTableIsPassedOnAPageAtATimeWhileItChanges(t *testing.T) {
	const phones = 5 * PageSize
	from, random, seconds := New(), rand.New(rand.NewPCG(1, 1)), int64(0)
	address := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}) }
	roam := func(count int) {
		for range count {
			seconds++
			_ = from.Tell(now, News{Address: address(random.IntN(phones)), Place: on(plan.LinkID(random.IntN(9)), 0), Since: at(seconds)})
		}
	}
	roam(10 * phones)
	roams := phones
	all, _ := CatchUp(0, func(version uint64) ([]News, uint64) {
		roam(roams)
		roams /= 2
		news, next := from.After(version)
		if len(news) > PageSize {
			t.Errorf("a page has %d", len(news))
		}
		return news, next
	})
	to := told(all...)
	for i := range phones {
		if got, want := to.Find(address(i)), from.Find(address(i)); got.Known != want.Known || got.Radio != want.Radio {
			t.Fatalf("phone %d is at %+v, want %+v", i, got, want)
		}
	}
	if from.Sweep(now.Add(KeptFor + 1)); len(from.log.changes) > 0 {
		t.Errorf("%d changes outlast their facts", len(from.log.changes))
	}
}

// BenchmarkAfter has a hundred of a stadium's phones roam between two calls. Workers wait for the table meanwhile.
func BenchmarkAfter(b *testing.B) {
	const phones = 100_000
	table, version, roams := New(), uint64(0), 0
	roam := func(count int) {
		for range count {
			address := netip.AddrFrom4([4]byte{10, byte(roams % phones >> 16), byte(roams % phones >> 8), byte(roams % phones)})
			_ = table.Tell(now, News{Address: address, Place: on(plan.LinkID(roams%1201), 0), Since: at(int64(roams))})
			roams++
		}
	}
	roam(phones)
	for b.Loop() {
		roam(100)
		_, version = table.After(max(version, table.version-200))
	}
}

func TestAnAliasMayMoveToAnyOtherRadio(t *testing.T) {
	named := func(radio plan.LinkID) News {
		return News{Address: four, Place: &Place{Known: true, Radio: radio, Name: "ap-7"}, Since: at(1)}
	}
	if p := told(named(1), named(0)).Find(four); p.Radio != 0 || p.Name != "ap-7" {
		t.Errorf("found %+v", p)
	}
}
