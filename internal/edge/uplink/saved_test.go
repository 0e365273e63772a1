package uplink

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestALinkThatRestartsRefusesOlderPlansIfItCanProveItsOwn(t *testing.T) {
	dir, v := t.TempDir(), venue.Default()
	v.Controllers = []venue.Controller{{Name: "c0", Address: "unused:1", Peer: "unused:2"}}
	v.Origins, v.Links = []venue.Origin{{Name: "o0", Address: "unused:3"}}, []venue.Link{{Name: "L0", Public: "unused:4"}}
	if _, err := node.Init(v, dir); err != nil {
		t.Fatal(err)
	}
	open := func(name string) *node.Node {
		n, err := node.Open(filepath.Join(dir, name), "")
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	link, id := open("L0"), plan.ID{Epoch: 7, Slot: 100}
	signature := open("c0").Keys.SignPlan(id)
	for saved, proven := range map[signedPlan]bool{{id, signature}: true, {plan.ID{Epoch: 71, Slot: 100}, signature}: false, {}: false} {
		if err := os.WriteFile(filepath.Join(link.DataDir, "newest-plan"), saved.bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
		s, fenced := newSavedPlan(link), &proto.Batch{Epoch: 4}
		stopped, stop := context.WithCancel(t.Context())
		stop()
		for s.file.Run(stopped); !s.file.IsRead(); {
			s.file.AwaitRead()
		}
		if s.show(fenced); (signedPlan{plan.ID{Epoch: fenced.Epoch, Slot: fenced.Slot}, fenced.Signature} == signedPlan{id, signature}) != proven {
			t.Errorf("having saved %v, it shows %d.%d", saved.id, fenced.Epoch, fenced.Slot)
		}
		if s.admit(&proto.Orders{ID: plan.ID{Epoch: 4, Slot: 200}}) == proven || !s.admit(&proto.Orders{ID: plan.ID{Epoch: 8, Slot: 1}}) {
			t.Errorf("having saved %v, it takes or refuses the wrong plans", saved.id)
		}
	}
}
