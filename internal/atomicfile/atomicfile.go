// Package atomicfile replaces files that a running node may be reading.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
)

// Write replaces the file at path in one step, with one that only its owner can read. It does not sync: it is for
// files that can be made again.
func Write(path string, data []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}
