package relay

import (
	"crypto/rand"
	"slices"
	"sync"
)

// A node that dials again has given up its last connection, and a stolen one must not hold many. But an edge that has moved to another machine has two
// processes until the old one is stopped, and both serve phones. If each dial ended the other's connection, neither would have video for long.

// processHeader tells the processes of one node apart.
const processHeader = "Kestrel-Process"

var thisProcess = rand.Text()

// callers are the connections to a Server, by their nodes' names, the newest last.
type callers struct {
	mu     sync.Mutex
	byName map[string][]caller
}

type caller struct {
	*Conn
	process string
}

// admit ends the node's earlier connections, but for the newest of another process if it may have a twin. It returns what to call at this one's end.
func (cs *callers) admit(c *Conn, process string, twins bool) (forget func()) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	var kept []caller
	for _, older := range slices.Backward(cs.byName[c.Peer.Name]) {
		if twins && kept == nil && older.process != process {
			kept = append(kept, older)
		} else {
			older.end()
		}
	}
	if cs.byName == nil {
		cs.byName = map[string][]caller{}
	}
	cs.byName[c.Peer.Name] = append(kept, caller{c, process})
	return func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		cs.byName[c.Peer.Name] = slices.DeleteFunc(cs.byName[c.Peer.Name], func(other caller) bool { return other.Conn == c })
	}
}
