package drill

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/report"
)

// Conclude judges the drill in a folder. It prints the verdict and the costs, and fails if anything was broken.
func Conclude(dir string, w io.Writer) error {
	run, err := judge.Load(dir)
	if err != nil {
		return err
	}
	account, err := ReadAccount(dir)
	if err != nil {
		return err
	}
	verdict := run.Judge()
	fmt.Fprintln(w)
	account.Print(w)
	if err := report.Write(dir, verdict); err != nil {
		return err
	}
	fmt.Fprintf(w, "The report is %s\n\n", filepath.Join(dir, "report.html"))
	verdict.Print(w) // last, since it ends with the main number
	switch {
	case account.Spoiled():
		return errors.New("the drill failed")
	case !verdict.Held():
		return errors.New("a promise or a rule was broken")
	}
	return nil
}
