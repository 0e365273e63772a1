//go:build !linux

package quick

// Unread is false where the kernel cannot be asked.
func (c *Conn) Unread() bool { return false }
