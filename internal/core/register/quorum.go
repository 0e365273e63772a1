package register

const (
	// overlap is how many machines a write has in common with any read: one that may have forgotten, and one more.
	overlap = 2
	// LeastMachines is the fewest whose reads can do without any one of them. Writes are then confirmed only by all.
	LeastMachines = overlap + 1
	// AmpleMachines is the fewest that can confirm a write without any one of them.
	AmpleMachines = overlap + 2
)

// Quorums is how many of some machines a read needs, and how many a write. Under LeastMachines nothing outlasts a snapshot.
func Quorums(machines int) (read, write int) {
	if machines < LeastMachines {
		return machines/2 + 1, machines/2 + 1
	}
	return (machines + overlap) / 2, (machines + overlap + 1) / 2
}

// Machines names the machine of each witness. A machine may have several, since it can have several names and addresses. It then counts
// for a read if any of them answers, and for a write only if all have it.
//
// Under LeastMachines, a majority of the witnesses is a quorum. They then guard against the loss of an outside store.
type Machines []string

// Read tells whether the witnesses of which something holds are a read quorum.
func (m Machines) Read(in func(witness int) bool) bool {
	read, _ := m.quorums(in)
	return read
}

// Write is the same for a write quorum.
func (m Machines) Write(in func(witness int) bool) bool {
	_, write := m.quorums(in)
	return write
}

func (m Machines) quorums(in func(witness int) bool) (read, write bool) {
	machines, with, without, count := map[string]bool{}, map[string]bool{}, map[string]bool{}, 0
	for witness, machine := range m {
		if machines[machine] = true; in(witness) {
			with[machine] = true
			count++
		} else {
			without[machine] = true
		}
	}
	if len(machines) < LeastMachines {
		majority := len(m) == 0 || 2*count > len(m)
		return majority, majority
	}
	forRead, forWrite := Quorums(len(machines))
	return len(with) >= forRead, len(machines)-len(without) >= forWrite
}
