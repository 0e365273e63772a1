package store

import "testing"

func TestBugTheCopyHasARecordBeforeItIsConfirmed(t *testing.T) {
	s, _, _ := openStore(t)
	m := &Mover{store: s}
	m.has.Store(&carried{Store: "etcd"})
	s.advanced = m.note
	if err := s.Drain(t.Context(), OfLink(1), Wish{Drain: true}); err != nil || m.has.Load().Records["drain/1"].Value != drained {
		t.Errorf("the copy has %+v: %v", m.has.Load(), err)
	}
}
