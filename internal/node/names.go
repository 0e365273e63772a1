package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// namesFile, in the authority's folder, lists every node that has had a certificate, one a line. A node may be revoked long after
// it has left the venue file.
const namesFile = "node-names"

// issuedNames lists those in the file, and the nodes of some venues, any of which may be nil.
func issuedNames(out string, venues ...*venue.Venue) ([]string, error) {
	text, err := os.ReadFile(filepath.Join(out, AuthorityFolder, namesFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names := strings.Fields(string(text))
	for _, v := range venues {
		if v != nil {
			for _, m := range members(v) {
				names = append(names, m.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// NoteNames records that the nodes of some venues have had certificates.
func NoteNames(out string, venues ...*venue.Venue) error {
	names, err := issuedNames(out, venues...)
	if err != nil {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(out, AuthorityFolder, namesFile), []byte(strings.Join(names, "\n")+"\n"))
}

// CheckRevoked fails if a name that has joined v.Revoked since the last venue is that of no node, and so revokes nothing.
func CheckRevoked(out string, last, v *venue.Venue) error {
	names, err := issuedNames(out, last)
	if err != nil {
		return err
	}
	present := members(v)
	gone := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.Contains(v.Revoked, name) || slices.ContainsFunc(present, func(m member) bool { return m.Name == name })
	})
	for i, name := range v.Revoked {
		if !slices.Contains(names, name) && !slices.Contains(last.Revoked, name) {
			return fmt.Errorf("revoked[%d]: is %q, and no node has had that name, letter for letter. Those that have left and are not revoked are %v. "+
				"If one that left before v0.5.3 had it, add it as a line to %s", i, name, gone, filepath.Join(out, AuthorityFolder, namesFile))
		}
	}
	return nil
}
