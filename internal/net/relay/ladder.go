package relay

import (
	"encoding/json"
	"net/http"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// ladderHeader has the ladder of the node that dials, as JSON. A node that has another refuses it, and gives its own there.
const ladderHeader = "Kestrel-Ladder"

func ladderText(ladder plan.Ladder) string {
	text, _ := json.Marshal(ladder) // it has only numbers
	return string(text)
}

func ladderIn(h http.Header) (ladder plan.Ladder) {
	_ = json.Unmarshal([]byte(h.Get(ladderHeader)), &ladder) // anything else states none
	return ladder
}
