package witness_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/witness"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAWitnessThatCannotReadItsDiskForgetsNothing(t *testing.T) {
	for file, c := range map[string]struct{ query, message string }{
		"votes.1":     {"", `{"drain/1": {"copy": {"version": 1}}}`},
		"witnessed.1": {"?plan", `{"keep": {"id": {"Epoch": 3, "Slot": 9}}}`},
	} {
		dir := t.TempDir()
		ask := func(w *witness.Witness, body string) (int, string) {
			answer := httptest.NewRecorder()
			w.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/"+c.query, strings.NewReader(body)))
			return answer.Code, answer.Body.String()
		}
		_, want := ask(witness.Open(dir), c.message)
		mend, restarted := rig.MakeUnreadable(t, filepath.Join(dir, file)), witness.Open(dir)
		if status, got := ask(restarted, "{}"); status == http.StatusOK {
			t.Errorf("without %s it answers %s", file, got)
		}
		mend()
		if _, got := ask(restarted, "{}"); got != want {
			t.Errorf("once %s can be read it answers %s, want %s", file, got, want)
		}
	}
}
