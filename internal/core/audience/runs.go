package audience

import (
	"errors"
	"io"
	"maps"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// fansInARun keeps each value that is encoded to a few megabytes. An encoder builds a value in one buffer, and nothing can interrupt the
// copying of that as it grows. So a stadium's fans in one value held up the collector, and with it every plan, for most of a second.
const fansInARun = 4096

// Encode gives an encoder the Count with the first run of its fans, and then each further run.
func (c *Count) Encode(encode func(any) error) error {
	head := *c
	head.Fans = map[plan.ViewerID]*fan{}
	var value any = &head
	run := head.Fans
	for id, f := range c.Fans {
		if len(run) == fansInARun {
			if err := encode(value); err != nil {
				return err
			}
			clear(run)
			value = run
		}
		run[id] = f
	}
	if c.Fans == nil {
		head.Fans = nil
	}
	return encode(value)
}

// Decode undoes that. The decoder must end with io.EOF.
func Decode(decode func(any) error) (c *Count, err error) {
	if err = decode(&c); err != nil {
		return nil, err
	}
	for {
		var run map[plan.ViewerID]*fan
		if err := decode(&run); errors.Is(err, io.EOF) {
			return c, nil
		} else if err != nil {
			return nil, err
		} else if c.Fans == nil {
			return nil, errors.New("a count with no fans is followed by some")
		}
		maps.Copy(c.Fans, run)
	}
}
