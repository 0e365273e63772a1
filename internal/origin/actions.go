package origin

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

const (
	// actionsFile has an ingest.Action on each line, and only grows. Each also begins with a newline, so one that a crash has torn spoils no other.
	actionsFile = "actions.jsonl"
	// actionsListed is how much of its end is listed: about 4,000 actions.
	actionsListed = 1 << 20
)

func (o *origin) serveLogAction(r *http.Request) (int, any, error) {
	var a ingest.Action
	if err := decode(r, &a); err != nil {
		return 0, nil, err
	}
	file, err := os.OpenFile(filepath.Join(o.node.DataDir, actionsFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, nil, err
	}
	line, _ := json.Marshal(a) // strings and integers
	_, err = file.Write(append([]byte("\n"), line...))
	return http.StatusNoContent, nil, errors.Join(err, file.Sync(), file.Close())
}

func (o *origin) serveActions(*http.Request) (int, any, error) {
	all := []ingest.Action{}
	file, err := os.Open(filepath.Join(o.node.DataDir, actionsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return http.StatusOK, all, nil
	} else if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	_, _ = file.Seek(-actionsListed, io.SeekEnd) // a shorter file is read from its start
	text, err := io.ReadAll(file)
	for line := range bytes.Lines(text) {
		var a ingest.Action
		if json.Unmarshal(line, &a) == nil {
			all = append(all, a)
		}
	}
	return http.StatusOK, all, err
}
