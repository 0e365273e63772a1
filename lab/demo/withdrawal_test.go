package demo_test

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestTheConsoleSaysWhetherAWithdrawalIsConfirmed(t *testing.T) {
	c := openConsole(t)
	withdraw := func(t *testing.T, title, words string) {
		c.cut(t, title)
		c.awaitWords(t, "#replay output", "“"+title+"” is on fans' screens")
		c.awaitWords(t, "#library table", title)
		c.do(t, "eval", `[...library.querySelectorAll("button")].find((b) => b.innerText === "Withdraw").click()`)
		c.awaitWords(t, "#library output", "“"+title+"” is withdrawn"+words)
		if left := c.titled(t, title); len(left) > 0 {
			t.Errorf("the origins list %v", left)
		}
	}
	c.run(t, step{"one controller is down", func(t *testing.T) {
		rig.Must(t, c.hall.Kill("c1"))
		withdraw(t, "Foul", ". ")
	}}, step{"there is no majority", func(t *testing.T) {
		rig.Must(t, c.hall.Kill("c2"))
		withdraw(t, "Injury", ", but that is not yet confirmed")
	}})
}
