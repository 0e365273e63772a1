package controller_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func (h *hall) awaitLossAlert(name string) {
	h.t.Helper()
	h.await(name+" raises the alert", func() bool {
		_, metrics := h.get(name, "/metrics")
		return strings.Contains(metrics, "\nkestrel_controller_loss_timestamp_seconds ") && !strings.Contains(metrics, "loss_timestamp_seconds 0\n")
	})
}

// Nothing is left that knows of the later drain. One folder that is restored, or a restart of all, is no loss.
func TestARestoreOfEveryDiskGoesOnFromTheBackupAndRaisesTheAlert(t *testing.T) {
	t.Parallel()
	for _, outside := range []bool{false, true} {
		t.Run(fmt.Sprint("outside=", outside), func(t *testing.T) {
			t.Parallel()
			h := newHall(t, 3, 3, 30, withConsoles(t))
			if outside {
				h.useExternalEtcd()
			}
			confirmDrain(h.open(), "L1", true)
			for _, name := range h.names() {
				h.await(name+" has marked its folder", func() bool { return exists(filepath.Join(h.dataDir(name), "inode")) })
			}
			h.stop(h.names()...)
			var restores []func()
			for _, name := range h.names() {
				restores = append(restores, h.copyDisk(name))
			}
			restores[0]()
			confirmDrain(h.open(), "L2", true)
			if time.Sleep(2 * time.Second); h.logged(lossLine) > 0 {
				t.Error("one restored folder is reported as a loss")
			}

			h.stop(h.names()...)
			h.forgetPlans()
			for i, restore := range restores {
				restore()
				h.restartLink(i)
			}
			if h.reboot(h.names()...); outside {
				h.loseEtcd()
			}
			h.open().awaitLossAlert("c0")
			newConsoleAPI(h).wantDrains(h.names(), "L1")
		})
	}
}

func TestABackupThatIsRestoredRaisesTheAlert(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, 3, 30, withConsoles(t)).open()
	confirmDrain(h, "L1", true)
	h.stop("c0")
	path := filepath.Join(h.dataDir("c0"), "records.json.gz")
	h.must(os.Rename(path, path+".restored"))
	h.open().awaitTrouble("c0 may have lost drains", "a backup was restored")
	h.awaitLossAlert("c0")
}
