package replaystore

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The manual's tar has stored one description, and waits for its reader. Another is then written again, in that one's inode.
func TestTheManualsBackupKeepsADescriptionInAReusedInode(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	manual, err := os.ReadFile("../../../docs/operating.md")
	must(err)
	backup := exec.CommandContext(t.Context(), "sh", "-c", string(regexp.MustCompile(`tar -c .*-T -`).Find(manual)))
	backup.Dir, backup.Stdin = t.TempDir(), strings.NewReader("first\nseq\nsecond\n")
	first, seq, second := filepath.Join(backup.Dir, "first"), filepath.Join(backup.Dir, "seq"), filepath.Join(backup.Dir, "second")
	must(os.WriteFile(first, []byte("goal"), 0o600), os.WriteFile(seq, make([]byte, 4<<20), 0o600), os.WriteFile(second, nil, 0o600))
	out, err := backup.StdoutPipe()
	must(err, backup.Start())
	archive, stored := tar.NewReader(out), map[string][]byte{}
	for file, err := archive.Next(); err == nil; file, err = archive.Next() {
		if file.Name == "seq" {
			must(os.Rename(first, second), os.WriteFile(second, []byte("retitled"), 0o600))
		}
		stored[file.Name], _ = io.ReadAll(archive)
	}
	_, err = io.Copy(io.Discard, out)
	if must(err, backup.Wait()); string(stored["second"]) != "retitled" {
		t.Errorf("the backup has %q", stored["second"])
	}
}
