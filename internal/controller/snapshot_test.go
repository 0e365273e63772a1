package controller

import (
	"testing"
	"testing/synctest"
)

func TestAMomentsTroubleMakesNoControllerUnwell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		well := []Replica{{Name: "c1"}}
		for _, trouble := range [][]Replica{nil, {{Name: "c1", Waiting: "an election"}}} {
			for lasts, rounds := range [][][]Replica{{trouble, well}, {trouble, trouble}} {
				got := confirmed(t.Context(), well, func() (next []Replica) { next, rounds = rounds[0], rounds[1:]; return next })
				if isWell := len(got) == 1 && got[0].Waiting == ""; isWell != (lasts == 0) {
					t.Errorf("after %+v it says %+v", trouble, got)
				}
			}
		}
	})
}
