package counter

import "testing"

func TestABusyControllerStillAnswersTheOthers(t *testing.T) {
	c := counting(match)
	before := c.marks()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	if busy := c.marksAtOnce()[0]; before.sameCount(busy) || !busy.Started.Equal(match.Started) {
		t.Errorf("it says %+v", busy)
	}
}
