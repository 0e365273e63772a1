package cache

import "errors"

// Connected is nil once there is a connection to every origin and parent.
func (c *Cache) Connected() error {
	defer c.lock()()
	for _, s := range c.sources {
		if s.conn == nil {
			return errors.New(s.name + " is not connected")
		}
	}
	if c.venue == nil {
		return errors.New("not running")
	}
	return nil
}
