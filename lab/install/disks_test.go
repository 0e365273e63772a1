package install

import (
	"os"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestThePlaybookKeepsTheDisksOfItsOwnMachine(t *testing.T) {
	h := threeServers(t)
	h.use(older)
	rig.Must(t, h.venue.Save(h.path("venue.yaml")))
	h.kestrel("init", h.path("venue.yaml"), "--out", h.path("hall"))
	replay, playlist := h.path("hall/o1/data/goal.kestrel"), h.path("hall/encoder/data/live-playlist")
	write(t, replay, "a goal")
	write(t, playlist, "a camera")

	t.Log("a venue that has run here is not installed without its disks")
	h.wantRefusal(h.start(), "o1 has run on this machine")
	for _, path := range []string{replay, h.path("hall/o1/data/complete"), h.path("hall/c0/data/found")} {
		_, err := os.Stat(path)
		rig.Must(t, err)
	}

	t.Log("a camera that was tried here is in nobody's way")
	rig.Must(t, os.Remove(replay))
	h.apply()
	_, err := os.Stat(playlist)
	rig.Must(t, err)
}

func TestStopAllLeavesNoOnlyDiskBehind(t *testing.T) {
	h := threeServers(t)
	h.use(older)
	h.apply()
	rig.Eventually(t, func() error { return h.try("replay", "main", "goal", "--seconds", "4") })

	t.Log("one origin is taken out, and the other moves")
	from, to := h.hosts["s0"], h.hosts["s2"]
	h.venue.Origins = h.venue.Origins[:1]
	h.venue.Origins[0].Address, h.venue.Origins[0].Ops = to.at(7200), to.at(7209)
	h.wantRestarts(nil, func() {
		h.wantRefusal(h.start("stop_all=true"), "no origin of the venue file to copy from", "carry /var/lib/kestrel/origin across")
	})

	t.Log("it moves once its folder has been carried across")
	h.hosts["s1"].shell("systemctl disable --now kestrel@origin")
	from.shell("systemctl disable --now kestrel@origin")
	run(t, "cp", "-a", from.disk("root/var/lib/kestrel/origin"), to.disk("root/var/lib/kestrel/"))
	h.apply("stop_all=true")
	rig.Eventually(t, func() error { return h.try("withdraw", "goal") })
}

func TestACameraOfTheLastVersionDoesNotStopTheVenueForAMove(t *testing.T) {
	h := threeServers(t)
	h.use(older)
	h.apply()
	h.use(newer)
	h.apply()

	s3 := h.add("s3")
	c := &h.venue.Controllers[2]
	c.Address, c.Peer, c.Console, c.Ops = s3.at(7100), s3.at(7101), s3.at(7102), s3.at(7109)
	h.wantRestarts(nil, func() { h.wantRefusal(h.start(), "Add -e restart=camera@") })
	h.wantRestarts([]string{camera}, func() { h.apply("restart=camera@main") })
}
