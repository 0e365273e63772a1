package venue

import (
	"fmt"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// WiFi is what all radios have in common. A phone keeps its address as it roams, so only the locator can say which radio it is on.
type WiFi struct {
	// Subnets has the addresses of their phones, as the edges see them.
	Subnets []string `yaml:"subnets,omitempty,flow"`
	Locator Locator  `yaml:"locator,omitempty"`
}

// Locator is what `kestrel locator` listens to. The secret for RADIUS is among its keys, since every node gets the venue file.
type Locator struct {
	// Hosts are where the playbook runs one.
	Hosts []string `yaml:"hosts,omitempty,flow"`
	// OpsPort serves metrics and health, and RadiusPort takes accounting. Zero means none.
	OpsPort    int `yaml:"ops_port,omitempty"`
	RadiusPort int `yaml:"radius_port,omitempty"`
	// Leases has the paths of dnsmasq's or Kea's files.
	Leases []string `yaml:"leases,omitempty,flow"`
	// Hostapd has control interfaces: the path of a socket, or host:port for UDP.
	Hostapd []string `yaml:"hostapd,omitempty"`
}

// LocatorName is that of the locator's folder and certificate.
const LocatorName = "locator"

// IsRadio tells whether the link shares time, and not bytes.
func (l Link) IsRadio() bool { return l.Air != 0 }

// Radios finds a radio by whatever the Wi-Fi calls it.
type Radios map[string]plan.LinkID

func (v *Venue) radios() Radios {
	radios := Radios{}
	for _, l := range v.Links {
		for _, name := range l.radioNames() {
			radios[RadioKey(name)] = l.ID
		}
	}
	return radios
}

func (l Link) radioNames() []string {
	if !l.IsRadio() {
		return nil
	}
	return append([]string{l.Name}, l.Aliases...)
}

// Find takes a name or an alias in either case, and a MAC address in any form.
func (r Radios) Find(name string) (plan.LinkID, bool) {
	id, found := r[RadioKey(name)]
	return id, found
}

// RadioKey is the one form of a name by which Radios has it.
func RadioKey(name string) string {
	if mac, is := ParseMAC(name); is {
		return mac
	}
	return strings.ToLower(strings.TrimSpace(name))
}

var (
	macForm       = regexp.MustCompile(`^[[:xdigit:]]{2}([:.-]?[[:xdigit:]]{2}){5}$`)
	macSeparators = strings.NewReplacer(":", "", ".", "", "-", "")
)

// ParseMAC gives twelve digits for any of the forms that vendors write, which are more than package net knows.
func ParseMAC(text string) (string, bool) {
	if text = strings.TrimSpace(text); !macForm.MatchString(text) {
		return "", false
	}
	return strings.ToLower(macSeparators.Replace(text)), true
}

// checkWiFi goes on from the subnets that links have taken.
func (m *mistakes) checkWiFi(v *Venue, subnets taken) {
	m.checkSubnets("wifi.", v.WiFi.Subnets, subnets)
	hasRadios, aliases := slices.ContainsFunc(v.Links, Link.IsRadio), taken{}
	if hasRadios && len(v.WiFi.Subnets) == 0 {
		m.add("wifi.subnets", "is missing, want the addresses of the radios' phones, such as [10.30.0.0/16]")
	} else if !hasRadios && len(v.WiFi.Subnets) > 0 {
		m.add("wifi", "has no radios: a link is one if it has air, such as 0.88")
	}
	m.checkLocator(v.WiFi.Locator, hasRadios)
	for i, e := range v.Edges {
		if hasRadios && e.Address == "" {
			m.add(fmt.Sprintf("edges[%d].address", i), "is missing, and the locator needs it")
		}
	}
	for i, l := range v.Links {
		key := fmt.Sprintf("links[%d].", i)
		if hasRadios && l.ID > topology.MaxWiFiLinkID {
			m.add(key+"id", "is %d, want at most %d in a venue with radios", l.ID, topology.MaxWiFiLinkID)
		}
		if hasRadios && l.Name == topology.UnlocatedName {
			m.add(key+"name", "is %q, which stands for the phones whose radio is not known", l.Name)
		}
		m.checkRadio(key, l, aliases)
	}
}

func (m *mistakes) checkLocator(l Locator, hasRadios bool) {
	const key = "wifi.locator."
	if !hasRadios && len(l.Hosts) > 0 {
		m.add(key+"hosts", "would have nothing to do, since no link is a radio")
	}
	m.checkRange(key+"ops_port", l.OpsPort, 0, math.MaxUint16)
	m.checkRange(key+"radius_port", l.RadiusPort, 0, math.MaxUint16)
	for i, file := range l.Leases {
		if !path.IsAbs(file) {
			m.add(fmt.Sprintf("%sleases[%d]", key, i), "is %q, want a full path, such as /var/lib/misc/dnsmasq.leases", file)
		}
	}
	addresses := taken{}
	for i, address := range l.Hostapd {
		if !path.IsAbs(address) {
			m.checkAddress(fmt.Sprintf("%shostapd[%d]", key, i), address, addresses)
		}
	}
}

func (m *mistakes) checkRadio(key string, l Link, aliases taken) {
	switch {
	case !l.IsRadio() && len(l.Aliases) > 0:
		m.add(key+"aliases", "are for radios: give the link air, such as 0.88")
	case !l.IsRadio():
	case !(0.01 <= l.Air && l.Air <= 1):
		m.add(key+"air", "is %v, want the share of all time in which the radio can send, such as 0.88", l.Air)
	case len(l.Subnets) > 0:
		m.add(key+"subnets", "has no place in a radio: all radios share wifi.subnets")
	}
	for i, name := range l.radioNames() {
		if i == 0 {
			m.claim(key+"name", RadioKey(name), aliases)
		} else if RadioKey(name) != RadioKey(l.Name) {
			m.claim(fmt.Sprintf("%saliases[%d]", key, i-1), RadioKey(name), aliases)
		}
	}
}
