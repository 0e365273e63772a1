//go:build !linux

package viewer

import (
	"errors"
	"syscall"
)

func (p Path) bind(_, _ string, _ syscall.RawConn) error {
	if p.Interface != "" {
		return errors.New("a path can be bound to an interface only on Linux and Android: give its LocalAddress")
	}
	return nil
}
