package drill

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/report"
)

// Conclude judges the drill in a folder. It prints the verdict and the costs, and fails if anything was broken. If a machine
// could not keep up, the last line says so.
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
	verdict.Print(w) // which ends with the main number
	switch {
	case account.Spoiled():
		err = errors.New("the drill failed")
	case !verdict.Held():
		err = errors.New("a promise or a rule was broken")
	}
	if overload := account.Overload(run.Scenario); overload != nil {
		fmt.Fprintln(w, overload)
		if err != nil { // which is printed later still
			err = fmt.Errorf("%w. %v", err, overload)
		}
	}
	return err
}
