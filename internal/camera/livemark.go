package camera

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
)

// liveMark is the path of an empty file, which says that a source's playlist has been seen to grow. Some packagers call it a
// recording when it ends, which a later process would believe. The zero value keeps nothing.
type liveMark string

func liveMarkOf(dataDir, source string) liveMark {
	return liveMark(filepath.Join(dataDir, fmt.Sprintf("live-playlist-%.16x", sha256.Sum256([]byte(source)))))
}

func (m liveMark) exists() bool {
	_, err := os.Stat(string(m))
	return err == nil
}

func (m liveMark) set(log *slog.Logger) {
	if m == "" || m.exists() {
		return
	}
	err := atomicfile.MakeFolder(filepath.Dir(string(m)))
	if err == nil {
		err = atomicfile.WriteDurably(string(m), nil)
	}
	if err != nil {
		log.Warn("cannot note that the playlist is live, so a new encoder may play it again once it has ended: give it source_kind: live", "error", err)
	}
}
