package demo_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestThePageSaysThatADoubtedAngleMayBeOutOfStep(t *testing.T) {
	const said = `news.textContent.includes("out of step")`
	e := phonesOpen(t)
	change := func() {
		e.enter(t)
		e.do(t, "tap", `[data-feed="camera2"]`)
		e.await(t, `now.innerText === "camera2"`)
	}
	doubts, err := json.Marshal([]discovery.Doubt{{FromMs: 1, ToMs: 1 << 50}})
	rig.Must(t, err)
	e.mu.Lock()
	e.prelude = fmt.Sprintf(`if (sessionStorage.doubted) {
		const parse = JSON.parse
		JSON.parse = (text) => parse(text, (_, v) => v?.name === "camera2" ? { ...v, doubts: %s } : v)
	}`, doubts)
	e.mu.Unlock()
	if change(); eval[bool](t, e.browser, said) {
		t.Error("it says so of sure dates")
	}
	e.do(t, "eval", "sessionStorage.clear(), sessionStorage.doubted = 1")
	change()
	e.await(t, said)
}
