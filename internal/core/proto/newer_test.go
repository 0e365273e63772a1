package proto

import (
	"reflect"
	"testing"
)

func TestAStatusOfALaterVersionIsReadWithOrWithoutAPlacement(t *testing.T) {
	for _, placement := range []*Placement{nil, {Link: 3, Edge: 10, Backup: 11}} {
		frame, read := append(Append(nil, &Status{Placement: placement}), 7, 7), 0
		frame[1] += 2 // its length
		err := Each(frame, func(m Message) error {
			if read++; !reflect.DeepEqual(m.(*Status).Placement, placement) {
				t.Errorf("%+v is read as %+v", placement, m.(*Status).Placement)
			}
			return nil
		})
		if err != nil || read != 1 {
			t.Errorf("with %+v, %d messages are read: %v", placement, read, err)
		}
	}
}
