package controller_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
)

func TestBugRevocationsThatAreMadeAtOnceAllSucceed(t *testing.T) {
	const callers = 96
	h := ownMachines.hall(t, 2, 10).open()
	confirmDrain(h, "L0", true) // the witnesses answer
	api := newConsoleAPI(h)
	api.http.Timeout, api.http.Transport.(*http.Transport).TLSHandshakeTimeout = time.Minute, time.Minute // the controller has limits of its own
	var calls sync.WaitGroup
	for viewer := range callers {
		calls.Go(func() {
			answer, err := httpcall.Do(t.Context(), api.http, http.MethodPut, api.url("c0", fmt.Sprint("revocations/", viewer)), nil, 1<<10)
			if err != nil || answer.StatusCode != http.StatusNoContent {
				t.Errorf("viewer %d: %s, %v", viewer, answer.Bytes, err)
			}
		})
	}
	calls.Wait()
	if all, err := newOperator(h).Revocations(t.Context()); len(all.List) != callers {
		t.Errorf("%d of %d stand: %v", len(all.List), callers, err)
	}
}
