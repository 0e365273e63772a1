package origin_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// originsUnsynced asks the kernel how many of a file's pages a power cut would lose.
func originsUnsynced(f *os.File) (pages uint64, err error) {
	var stat unix.Cachestat_t
	err = unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0)
	return stat.Dirty + stat.Writeback, err
}

// docs/video-in.md lists withdrawals on links' disks under what is kept "after a crash or a power cut".
func TestBugALinkSyncsTheWithdrawalsThatItSaves(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D7") {
		return
	}
	probe, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	rig.Must(t, err)
	defer probe.Close()
	_, err = probe.WriteString("probe")
	rig.Must(t, err)
	before, beforeErr := originsUnsynced(probe)
	rig.Must(t, probe.Sync())
	if after, err := originsUnsynced(probe); errors.Join(beforeErr, err) != nil || before == 0 || after > 0 {
		t.Skip("this kernel or file system does not say what has been synced")
	}

	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	l := r.StartLink(0, nil)
	film(t, r, "main", 0, 0)
	cut(t, r, "injury", "main")
	wantServed(t, l, "injury", 0, r.Rungs(0, 0))
	withdraw(t, r.Client(node.OperatorFolder), "injury")
	var saved *os.File
	rig.Eventually(t, func() (err error) {
		saved, err = os.Open(filepath.Join(r.Dir("L0"), node.DataFolder, "withdrawals"))
		return err
	})
	defer saved.Close()
	if pages, err := originsUnsynced(saved); err != nil || pages > 0 {
		t.Errorf("the link has put its withdrawals in place, and a power cut would lose %d pages of them: %v", pages, err)
	}
}

// Promise 2. An encoder has broken its rule: it restarted, kept its take, and filmed a seq again, for the origin that had
// missed the first attempt. Whatever a link then gives its phones, it must not be a segment that no origin has ever had.
func TestBugALinkNeverJoinsThePartsOfTwoContents(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D9") {
		return
	}
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	l, first := r.StartLink(0, nil), r.Parts(0, 1)[:5]
	rig.Must(t, r.Client(node.EncoderFolder, "o0").PutParts(t.Context(), live, 0, first, 0))
	wantParts(t, l, "main", 0, first)
	if r.Client(node.EncoderFolder, "o1").PutParts(t.Context(), live, 0, r.Parts(0, 2), 0) != nil {
		return // to refuse it is as good
	}

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	parts, _ := l.Await(ctx, l.Ref("main", 0, 0), media.Parts) // it may give the segment up
	sum := sha256.New()
	for _, part := range parts {
		if sum.Write(part.Video); media.Digest(sum.Sum(nil)) != part.Digest {
			t.Fatalf("part %d does not continue the parts before it", part.Index)
		}
	}
}
