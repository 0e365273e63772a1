package trust

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefreshReplacesACertificateOnlyWhenItMust(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorityDir, dir, id := t.TempDir(), t.TempDir(), Identity{Role: Link, Name: "north-1"}
		must(NewAuthority(authorityDir))
		var last *keyring
		refresh := func(what, host string, wantNode, wantPublic bool) {
			t.Helper()
			check(must(OpenAuthority(authorityDir)).Refresh(dir, id, host))
			ring := must(readKeyring(dir))
			node := last == nil || !bytes.Equal(ring.node.Leaf.Raw, last.node.Leaf.Raw)
			public := last == nil || !bytes.Equal(ring.public.Leaf.Raw, last.public.Leaf.Raw)
			if node != wantNode || public != wantPublic {
				t.Errorf("%s: a new certificate is %v, and a new public one %v", what, node, public)
			}
			last = ring
		}
		refresh("at first", "a.example", true, true)
		refresh("again", "a.example", false, false)
		refresh("another host", "b.example", true, true)
		id.Edge++
		refresh("another id", "b.example", true, false)
		time.Sleep(certLife/2 - day)
		refresh("before half its life", "b.example", false, false)
		time.Sleep(2 * day)
		refresh("after half its life", "b.example", true, true)
		check(RotateRoots(authorityDir))
		refresh("new roots", "b.example", true, true)
		for range 2 {
			check(writeFiles(authorityDir, map[string][]byte{ownPublicFile: must(certify(leaf("venue", []string{"b.example"}), nil))}))
			refresh("the venue's own certificate", "b.example", false, true)
		}
		check(os.Remove(filepath.Join(authorityDir, ownPublicFile)))
		refresh("without it again", "b.example", false, true)
	})
}
