package venue

import "testing"

func TestADSCPIsANameOrANumber(t *testing.T) {
	for text, want := range map[DSCP]int{"af41": 34, "AF41": 34, "af11": 10, "af33": 30, "cs0": 0, "0": 0, "CS5": 40, "ef": 46, "34": 34, "63": 63} {
		if got, ok := text.Number(); !ok || got != want {
			t.Errorf("%s is %d (%v), want %d", text, got, ok, want)
		}
	}
	for _, text := range []DSCP{"", "64", "-1", "af51", "af44", "af01", "cs8", "video", "136"} {
		if got, ok := text.Number(); ok {
			t.Errorf("%q is taken for %d", text, got)
		}
	}
}
