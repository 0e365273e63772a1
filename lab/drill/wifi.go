package drill

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/drill/locator"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// station is a phone on the Wi-Fi.
type station struct {
	*emulate.Station
	stays []crowd.Stay // the first, and one for each move
}

// leastLoadPerPhone is for a thin hall, whose phones report and acknowledge about as often as others.
const leastLoadPerPhone = 700

// buildWiFi adds the scenario's radios, if it has any, and puts their phones on them.
func (st *site) buildWiFi(s *scenario.Scenario, edges []*emulate.Host) error {
	if !s.HasRadios() {
		return nil
	}
	wifi, err := st.network.AddWiFi(edges, slices.ContainsFunc(s.Links, func(l scenario.Link) bool { return l.IsRadio() && st.airOf(l).LossPercent > 0 }))
	if err != nil {
		return err
	}
	st.radios, st.stations = map[string]*emulate.Radio{}, map[int]*station{}
	for i, kbps := range capacities(s) {
		if l := s.Links[i]; l.IsRadio() {
			load := max(kbps, plan.Kbps(leastLoadPerPhone*len(s.Viewers)/len(s.Links)))
			setup := emulate.RadioSetup{Air: st.airOf(l), Share: l.Air, Busy: l.BusyPercent / 100, Seed: uint64(i), Load: load, Machine: st.seats.links[l.ID]}
			if st.radios[l.ID], err = wifi.AddRadio(setup); err != nil {
				return err
			}
		}
	}
	for viewer := range s.Viewers {
		if s.OnWiFi(viewer) {
			if st.stations[viewer], err = st.newStation(s, viewer); err != nil {
				return err
			}
			if err := errors.Join(st.seatStation(s, viewer), st.roam(s, viewer, 0)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (st *site) newStation(s *scenario.Scenario, viewer int) (phone *station, err error) {
	moves := []scenario.Event{{Paths: s.Viewers[viewer].Paths, NewAddress: true}}
	for _, i := range s.EventsOf(viewer) {
		if s.Events[i].Do == scenario.Move {
			moves = append(moves, s.Events[i])
		}
	}
	phone = &station{}
	for _, e := range moves {
		radio, solo, inReach := s.RadioOf(e.Paths)
		if inReach && phone.Station == nil {
			phone.Station = st.radios[s.Links[radio].ID].NewStation()
		}
		phone.stays = append(phone.stays, crowd.Stay{FromS: e.AtS, Radio: radio, SoloKbps: solo})
	}
	var address netip.Addr
	for i, e := range moves {
		if e.NewAddress {
			if address, err = phone.Lease(); err != nil {
				return nil, err
			}
		}
		phone.stays[i].Address = address
	}
	return phone, nil
}

// seatStation tells the network of a phone that is here, or will ever be on a radio here.
func (st *site) seatStation(s *scenario.Scenario, viewer int) error {
	phone, home := st.stations[viewer], st.seats.viewers[viewer]
	if home != st.here && !slices.ContainsFunc(everReached(s, viewer), st.has) {
		return nil
	}
	err := phone.Expect()
	for _, stay := range phone.stays {
		err = errors.Join(err, st.network.Seat(stay.Address, home))
	}
	return err
}

// roam begins one of a phone's stays. Every machine does so, by the drill's clock.
func (st *site) roam(s *scenario.Scenario, viewer, stay int) (err error) {
	phone := st.stations[viewer]
	var radio *emulate.Radio
	to := phone.stays[stay]
	if to.InReach() {
		name := s.Links[to.Radio].ID
		radio, err = st.radios[name], st.network.Steer(to.Address, st.seats.links[name])
	}
	phone.Roam(radio, to.SoloKbps, to.Address)
	return err
}

// roamAll makes the radios follow the fans.
func (h *Hall) roamAll(ctx context.Context, clock cue.Clock) {
	moves := map[int]int{}
	for _, e := range h.Scenario.Events {
		if e.Do == scenario.Move && h.site.stations[e.Viewer] != nil && clock.Reach(ctx, e.AtS) {
			moves[e.Viewer]++
			h.fail(h.site.roam(h.Scenario, e.Viewer, moves[e.Viewer]))
		}
	}
}

// disturbRadio applies interference, or the radio's death.
func (h *Hall) disturbRadio(e scenario.Event) (undo func() error) {
	id, _ := h.Scenario.LinkID(e.Node)
	h.site.radios[e.Node].SetShare(h.Scenario.AirAt(id, e.AtS))
	return func() error {
		h.site.radios[e.Node].SetShare(h.Scenario.Links[id].Air)
		return nil
	}
}

// capacities is about what each link carries when it is full. For a radio that is with its first phones, each given the same time.
func capacities(s *scenario.Scenario) []plan.Kbps {
	all, phones := make([]plan.Kbps, len(s.Links)), make([]float64, len(s.Links))
	for _, v := range s.Viewers {
		if radio, solo, ok := s.RadioOf(v.Paths); ok {
			all[radio], phones[radio] = all[radio]+solo, phones[radio]+1
		}
	}
	for i, l := range s.Links {
		if all[i] = plan.Kbps(float64(all[i]) / max(1, phones[i]) * (l.Air - l.BusyPercent/100)); !l.IsRadio() {
			all[i] = l.Kbps
		}
	}
	return all
}

// startLocator returns once the edges know where the phones are. A rival has no use for that.
func (h *Hall) startLocator(ctx context.Context) error {
	s := h.Scenario
	if h.site.radios == nil || h.site.studio == nil || h.Rival != nil {
		return nil
	}
	part := locator.Part{Locator: s.Locator, Folder: h.Folder(node.LocatorFolder), Stays: make([][]crowd.Stay, len(s.Viewers))}
	for _, link := range s.Links {
		part.Links = append(part.Links, link.ID)
	}
	for viewer, phone := range h.site.stations {
		if !s.Viewers[viewer].Unlocated {
			part.Stays[viewer] = phone.stays
		}
	}
	file, err := h.writePart(locatorRole, part)
	if err == nil {
		h.locator, err = h.startPlayer(locatorRole, locatorRole, h.site.studio, h.command(Lab, 1, "drill-locator", file))
	}
	if err != nil {
		return err
	}
	ctx, cancel := h.settingUp(ctx)
	defer cancel()
	return awaitPlayers(ctx, []*player{h.locator})
}
