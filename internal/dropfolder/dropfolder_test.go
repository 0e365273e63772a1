package dropfolder

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFileIsPublishedOnceAndOnlyWhenWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		drop := func(name, text string) {
			if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		published, originsBack := make(chan string, 99), time.Now().Add(time.Hour)
		w := &Watcher{Folder: folder, Quiet: 3 * time.Second, Publish: func(_ context.Context, f File) error {
			text, _ := os.ReadFile(f.Path)
			if string(text) == "notes" || string(text) == "late" && time.Now().Before(originsBack) {
				return errors.New("refused")
			}
			time.Sleep(5 * time.Second) // to encode it
			err := f.Unchanged()
			if err == nil {
				published <- string(text)
			}
			return err
		}}
		go func() { _ = w.Run(t.Context()) }() // the folder exists
		want := func(after time.Duration, texts ...string) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			var got []string
			for len(published) > 0 {
				got = append(got, <-published)
			}
			if !slices.Equal(got, texts) {
				t.Errorf("published %q, want %q", got, texts)
			}
		}

		for _, name := range []string{".hidden.mp4", "goal.mp4.PART", "a.tmp"} {
			drop(name, "unfinished")
		}
		drop("goal.JPG", "a thumbnail")
		drop("notes.txt", "notes")
		drop("empty.mp4", "")
		drop("goal.ts", "g")
		want(2 * time.Second)
		drop("goal.ts", "go")
		want(6 * time.Second)
		drop("goal.ts", "goal") // while it is being encoded
		want(time.Minute, "goal")

		writer, err := os.Create(filepath.Join(folder, "save.ts"))
		if err != nil {
			t.Fatal(err)
		}
		_, _ = writer.WriteString("sa")
		want(time.Minute)
		_, _ = writer.WriteString("ve")
		_ = writer.Close()
		want(time.Minute, "save")

		drop("late.mp4", "late")
		want(2*time.Hour, "late")
	})
}
