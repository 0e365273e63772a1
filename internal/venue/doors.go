package venue

import (
	"net"
	"net/url"
	"strings"
)

// Doors is how fans get in.
type Doors struct {
	// Address is one name for all the edges, as host or host:port. Each edge's certificate then has it.
	Address string `yaml:"address,omitempty"`
}

// URL is where phones find the edge.
func (e Edge) URL() string { return "https://" + e.Public }

// Public is Address as host:port, or empty.
func (d Doors) Public() string {
	u, err := url.Parse("https://" + strings.TrimPrefix(d.Address, "https://"))
	switch {
	case err != nil || u.Hostname() == "" || strings.TrimSuffix(u.String(), "/") != "https://"+u.Host:
		return ""
	case u.Port() == "":
		return net.JoinHostPort(u.Hostname(), "443")
	}
	return u.Host
}

func (m *mistakes) checkDoors(d Doors) {
	if d.Address != "" && d.Public() == "" {
		m.add("doors.address", "is %q, want a host such as watch.hall.example, or host:port", d.Address)
	}
	m.checkOptionalAddress("doors.address", d.Public(), taken{})
}
