package controller_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func TestRevocationsThatAreMadeAtOnceAllSucceed(t *testing.T) {
	const callers = 96
	h := ownMachines.hall(t, 2, 10).open()
	confirmDrain(h, "L0", true) // the witnesses answer
	api := newConsoleAPI(h)
	var lines []*consoleLine
	for range callers { // in turn, since under the race detector so many handshakes at once stop the controller for over a second
		h.await("c0 answers", func() bool {
			line := api.dial("c0")
			status, _ := line.send(consoleCall{method: http.MethodGet, path: "revocations"})
			if status == http.StatusOK {
				lines = append(lines, line)
			}
			return status == http.StatusOK
		})
	}
	var calls sync.WaitGroup
	for viewer, line := range lines {
		calls.Go(func() {
			if status, body := line.send(toggle(fmt.Sprint(viewer)).set(true, "")); status != http.StatusNoContent {
				t.Errorf("viewer %d: %d %s", viewer, status, body)
			}
		})
	}
	calls.Wait()
	if all, err := newOperator(h).Revocations(t.Context()); len(all.List) != callers {
		t.Errorf("%d of %d stand: %v", len(all.List), callers, err)
	}
}

func TestARevocationIsUndoneByABarcodeOrByItsHash(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, 1, 10, withConsoles(t)).open()
	const barcode = 18446744073709551610
	client, hash := newOperator(h), trust.ViewerOf(fmt.Sprint(uint64(barcode)))
	for _, names := range [][2]plan.ViewerID{{barcode, hash}, {hash, barcode}} {
		h.must(client.Revoke(t.Context(), names[0], true))
		if all, err := client.Revocations(t.Context()); len(all.List) != 1 || !all.List[0].UntilUndone {
			t.Errorf("the revoked are %+v: %v", all, err)
		}
		h.must(client.Revoke(t.Context(), names[1], false))
		if all, err := client.Revocations(t.Context()); len(all.List) != 0 || err != nil {
			t.Errorf("after an undo by %d the revoked are %+v: %v", names[1], all, err)
		}
	}
}
