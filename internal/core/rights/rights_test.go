package rights

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestWhatATicketOpens(t *testing.T) {
	footage := map[string]Footage{
		"main":        {Feed: "main", Camera: "main"},
		"main-early":  {Feed: "main", Camera: "main", From: 99_000, To: 101_000},
		"tunnel":      {Feed: "tunnel", Camera: "tunnel"},
		"goal":        {Feed: "goal", Camera: "main", Replay: true, From: 110_000, To: 120_000},
		"goal.net":    {Feed: "goal.net", Lead: "goal", Camera: "net", Replay: true, From: 90_000, To: 120_000},
		"goal.tunnel": {Feed: "goal.tunnel", Lead: "goal", Camera: "tunnel", Replay: true, From: 110_000, To: 120_000},
		"sponsor":     {Feed: "sponsor", Replay: true},
	}
	for claim, want := range map[string]string{
		``:                    "main main-early goal goal.net sponsor",
		`["*"]`:               "main main-early goal goal.net sponsor",
		`[]`:                  "",
		`["main"]`:            "main main-early goal",
		`["tunnel"]`:          "tunnel goal.tunnel",
		`["*replays"]`:        "goal goal.net sponsor",
		`["goal", "sponsor"]`: "goal goal.net sponsor",
		`["goal.tunnel"]`:     "goal.tunnel",
		`[{"feed": "*", "from": 100, "until": 200}]`:    "main goal sponsor",
		`[{"feed": "goal", "from": 140}]`:               "goal goal.net",
		`["main", {"feed": "tunnel", "until": 150}]`:    "main main-early goal",
		`[{"feed": "tunnel", "from": 151}, "goal.net"]`: "goal.net",
	} {
		var s Set
		if err := json.Unmarshal([]byte(claim), &s); err != nil && claim != "" {
			t.Fatal(err)
		}
		var got []string
		for _, name := range strings.Fields("main main-early tunnel goal goal.net goal.tunnel sponsor") {
			if s.Opens(time.Unix(150, 0), footage[name], footage[name].Camera == "tunnel") {
				got = append(got, name)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s opens %v, want %s", claim, got, want)
		}
	}
}

func TestAClaimThatIsNotUnderstoodIsRefused(t *testing.T) {
	for _, claim := range []string{
		`null`, `"main"`, `[""]`, `[null]`, `[7]`, `["goal-*"]`, `[{"feed": "main", "end": 5}]`, `[{"feed": "main", "from": 5, "until": 5}]`,
		`[{"feed": "main", "until": 1799130492120}]`, `[{"feed": "main", "from": "20:45"}]`,
	} {
		if json.Unmarshal([]byte(claim), new(Set)) == nil {
			t.Errorf("%s is taken", claim)
		}
	}
}

func TestGrantsAsOperatorsTypeThem(t *testing.T) {
	now := time.Date(2031, 5, 1, 20, 50, 0, 0, time.FixedZone("", 7200))
	show := func(unix int64) string {
		if unix == 0 {
			return ""
		}
		return time.Unix(unix, 0).In(now.Location()).Format("2T15:04")
	}
	for text, want := range map[string]string{
		" main ": "main /", "a@20:45/21:00": "a 1T20:45/1T21:00", "a@23:30/0:30": "a 1T23:30/2T00:30", "a@9:00/10:00": "a 2T09:00/2T10:00",
		"a@/21:00": "a /1T21:00", "a@21:00/": "a 1T21:00/", "a@2031-05-03 20:45/21:00": "a 3T20:45/3T21:00", "a@2031-05-03T18:45:00Z/": "a 3T20:45/",
		"a@20:45": "", "a@20:45-21:00": "", "a b": "", "a@25:00/": "",
	} {
		g, err := Parse(text, now)
		if got := fmt.Sprintf("%s %s/%s", g.Feed, show(g.From), show(g.Until)); (err != nil) != (want == "") || err == nil && got != want {
			t.Errorf("%q is %s, %v", text, got, err)
		}
	}
}
