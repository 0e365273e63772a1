package demo

import (
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/node"
)

// OperatorFolder is the one for `kestrel status` and the other commands. The hall's addresses mean nothing outside its namespaces, so that
// folder's venue file gets ports on loopback which lead to the consoles and the origins.
func (d *Demo) OperatorFolder() (string, error) {
	v, dir := *d.Venue, d.Folder(node.OperatorFolder)
	v.Controllers, v.Origins = slices.Clone(v.Controllers), slices.Clone(v.Origins)
	var err error
	for i := range v.Controllers {
		err = errors.Join(err, d.forward(&v.Controllers[i].Console))
	}
	for i := range v.Origins {
		err = errors.Join(err, d.forward(&v.Origins[i].Address))
	}
	if err != nil {
		return "", err
	}
	return dir, v.Save(filepath.Join(dir, node.VenueFile))
}

// forward replaces an address in the hall with one on loopback that leads there, for as long as the hall is open.
func (d *Demo) forward(address *string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	context.AfterFunc(d.life, func() { _ = listener.Close() })
	inside := *address
	*address = listener.Addr().String()
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			go d.carry(front, inside)
		}
	}()
	return nil
}

func (d *Demo) carry(front net.Conn, to string) {
	defer front.Close()
	back, err := d.dialBackhaul(d.life, "tcp", to)
	if err != nil {
		return
	}
	go func() {
		defer back.Close()
		_, _ = io.Copy(back, front) // however it ends, both sides close
	}()
	_, _ = io.Copy(front, back)
}
