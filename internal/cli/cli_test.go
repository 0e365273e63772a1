package cli

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The test runs itself as the program, with arguments.
func TestHelpIsACommand(t *testing.T) {
	if flag.NArg() > 0 {
		p := Program{Name: "kestrel"}
		p.Add("status", "", "", &struct{}{})
		os.Args = append(os.Args[:1], flag.Args()...)
		p.Main()
		return
	}
	for args, want := range map[string]string{"help": "Usage: kestrel <command>", "help status": "Usage: kestrel status"} {
		out, err := exec.CommandContext(t.Context(), os.Args[0], strings.Fields("-test.run="+t.Name()+" "+args)...).CombinedOutput()
		if err != nil || !strings.HasPrefix(string(out), want) {
			t.Errorf("%s gave %s, %v", args, out, err)
		}
	}
}
