package locator

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const readLeasesEvery = 500 * time.Millisecond

type lease struct {
	mac string
	// held is a time at which the station had the address.
	held time.Time
}

func (s *source) followLeases(ctx context.Context) {
	told, read, renewed := map[netip.Addr]lease{}, "", time.Now()
	for more := true; more; more = sleep.For(ctx, readLeasesEvery) {
		info, err := os.Stat(s.name)
		if err != nil {
			s.report(err)
			read = ""
			continue
		}
		version, renew := fmt.Sprint(info.ModTime(), info.Size()), time.Since(renewed) >= core.RenewEvery
		if version == read && !renew {
			continue
		}
		leases, err := readLeases(s.name, info.ModTime(), time.Now())
		if s.report(err); err != nil {
			continue
		}
		for address, l := range leases {
			same := told[address].mac == l.mac
			if same {
				leases[address] = told[address] // whose date overrules nothing that has been heard since
			}
			if !same || renew {
				s.tell(locations.Station{Address: address.String(), MAC: l.mac, Since: leases[address].held})
			}
		}
		if told, read = leases, version; renew {
			renewed = time.Now()
		}
	}
}

// readLeases returns those that stand. Kea appends to its file, and each hour moves it to NAME.1 and merges that into NAME.2.
func readLeases(path string, written, now time.Time) (map[netip.Addr]lease, error) {
	leases := map[netip.Addr]lease{}
	for _, suffix := range []string{".2", ".1", ""} {
		text, err := os.ReadFile(path + suffix)
		if suffix != "" && !strings.HasPrefix(string(text), keaHeader) {
			continue
		}
		if err = errors.Join(err, parseLeases(leases, string(text), written, now)); err != nil {
			return nil, err
		}
	}
	return leases, nil
}

const keaHeader = "address,"

// dnsmasqNote matches the lines that are no leases: the server's DUID, and what --leasequery keeps of an address, such as agent-info and vendorclass.
var dnsmasqNote = regexp.MustCompile(`^(duid |[a-z-]+ [[:xdigit:].:]+ [[:xdigit:]:]*\s*$)`)

// leaseLine is one line of either kind of file.
type leaseLine struct {
	address, mac, duid string
	held, expires      time.Time
}

func parseLeases(leases map[netip.Addr]lease, text string, written, now time.Time) error {
	parse := func(line string) leaseLine { return dnsmasqLine(line, written) }
	if header, _, _ := strings.Cut(text, "\n"); strings.HasPrefix(header, keaHeader) {
		columns := strings.Split(strings.TrimSpace(header), ",")
		parse = func(line string) leaseLine { return keaLine(line, columns) }
	}
	good, bad := 0, 0
	for line := range strings.Lines(text) {
		if !strings.HasSuffix(line, "\n") || strings.HasPrefix(line, keaHeader) || dnsmasqNote.MatchString(line) {
			continue // the last line may be half written
		}
		l := parse(strings.TrimSpace(line))
		address, err := netip.ParseAddr(l.address)
		if err != nil {
			bad++
			continue
		}
		good++
		if mac, known := l.station(); known && l.expires.After(now) {
			leases[address] = lease{mac, l.held}
		} else {
			delete(leases, address)
		}
	}
	if bad > good {
		return errors.New("is not a lease file of dnsmasq or Kea")
	}
	return nil
}

// dnsmasqLine reads "expiry MAC address name client", in which IPv6 has a number for the MAC address, and a DUID for the client.
func dnsmasqLine(line string, written time.Time) leaseLine {
	fields := strings.Fields(line)
	if len(fields) < 5 {
		return leaseLine{}
	}
	if fields[0] == "0" { // it never expires
		fields[0] = "99999999999"
	}
	return leaseLine{address: fields[2], mac: fields[1], duid: fields[4], held: written, expires: time.Unix(number(fields[0]), 0)}
}

// keaLine needs no CSV reader, since Kea escapes commas and never quotes.
func keaLine(line string, columns []string) leaseLine {
	fields := strings.Split(line, ",")
	field := func(name string) string {
		if i := slices.Index(columns, name); 0 <= i && i < len(fields) {
			return fields[i]
		}
		return ""
	}
	l := leaseLine{address: field("address"), mac: field("hwaddr"), duid: field("duid")}
	const delegatedPrefix = 2
	if expires, life := number(field("expire")), number(field("valid_lifetime")); life > 0 && number(field("state")) == 0 && number(field("lease_type")) != delegatedPrefix {
		l.held, l.expires = time.Unix(expires-life, 0), time.Unix(expires, 0)
	}
	return l
}

// station falls back on the two kinds of DUID that end in a MAC address.
func (l leaseLine) station() (mac string, known bool) {
	if mac, known = venue.ParseMAC(l.mac); known || !strings.HasPrefix(l.duid, "00:01:00:01:") && !strings.HasPrefix(l.duid, "00:03:00:01:") {
		return mac, known
	}
	return venue.ParseMAC(l.duid[max(len("00:03:00:01:"), len(l.duid)-len("00:00:00:00:00:00")):])
}

// number is 0 for what is none.
func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 48)
	return n
}
