package hlsserver

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

func TestASenderThatHearsNoOtherServerSteersItsPlayersAway(t *testing.T) {
	for _, c := range []struct {
		deaf, planned bool
		first         string
	}{{true, false, "link-2"}, {true, true, "link-1"}, {false, false, "link-1"}} {
		m := &model{shared: true, sends: true, deaf: c.deaf, standing: link.Standing{Planned: c.planned}}
		var steering hls.Steering
		answer := m.open()(fmt.Sprint(keyedTicket, "/camera/steering.json?folder=", folderOf("0", stock.NewPlayer(stock.HomeOf(1, 1), 5))))
		if err := json.Unmarshal(answer.Body.Bytes(), &steering); err != nil || !strings.HasPrefix(steering.Priority[0], c.first) {
			t.Errorf("%+v: it steers to %v: %v", c, steering.Priority, err)
		}
	}
}
