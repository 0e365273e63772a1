package attack_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// What the operators do in the history of replays.

func (h *originsHall) keepOperating(ctx context.Context, random *rand.Rand, who string) {
	for sleep.For(ctx, originsUpTo(random, 600*time.Millisecond)) {
		h.quiet.RLock()
		[]func(*rand.Rand, string){
			h.cutByCommand, h.cutByCommand, h.cutByConsole, h.cutByConsole, h.cutByConsole, h.upload, h.list, h.withdraw, h.withdraw,
		}[random.IntN(9)](random, who)
		h.quiet.RUnlock()
	}
}

// attempt gives a new name, or now and then the last one again.
func (h *originsHall) attempt(random *rand.Rand) (play *originsPlay, name string) {
	play = &originsPlay{began: time.Now()}
	h.locked(func() {
		if random.IntN(6) > 0 {
			h.names++
		}
		h.plays, name = append(h.plays, play), fmt.Sprint("play-", h.names)
	})
	return play, name
}

func (h *originsHall) confirm(play *originsPlay, as originsPlay) {
	as.began, as.ended = play.began, time.Now()
	h.locked(func() { *play = as })
}

func (h *originsHall) command(who string, args ...string) (said, warned string, err error) {
	h.tell("", "%s: kestrel %s", who, strings.Join(args, " "))
	cmd := h.Command(context.Background(), node.OperatorFolder, args...)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &stdout, &stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	err = cmd.Run()
	h.tell(fmt.Sprintf("%s, confirmed: %v", args[0], err == nil), "%s is told: %q %q", who, &stdout, &stderr)
	return stdout.String(), stderr.String(), err
}

var originsCutSaid = regexp.MustCompile(`^(\S+): (\S+) to (\S+) of (.+), saved on `)

func (h *originsHall) cutByCommand(random *rand.Rand, who string) {
	play, name := h.attempt(random)
	marks := [][]string{{"--seconds", "4"}, {"--from", "3s"}, {"--from", "5s", "--to", "2.5s"}, {"--from", "2s", "--angles", "net"}}[random.IntN(4)]
	said, _, err := h.command(who, append([]string{"replay", originsCameras[random.IntN(3)], name}, marks...)...)
	if words := originsCutSaid.FindStringSubmatch(said); err == nil && words != nil {
		h.confirm(play, originsPlay{name: words[1], from: words[2], to: words[3], cameras: strings.Split(words[4], ", ")})
	} else if err == nil {
		h.t.Errorf("kestrel replay said %q", said)
	}
}

func (h *originsHall) console(method, path string, question, answer any) error {
	config := h.Keys(node.OperatorFolder).ClientTLS(trust.Controller)
	config.ServerName = operator.ServerName
	body, _ := json.Marshal(question) // a cut, or nothing
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}, Timeout: 30 * time.Second}
	response, err := httpcall.Do(context.Background(), client, method, "https://"+h.Venue.Controllers[0].Console+path, body, 1<<20)
	if err != nil {
		return err
	}
	return response.Decode(answer)
}

func (h *originsHall) cutByConsole(random *rand.Rand, who string) {
	play, name := h.attempt(random)
	to := media.InstantOf(time.Now()).Add(-originsUpTo(random, 3*time.Second))
	cut := ingest.Cut{Name: name, Feed: originsCameras[random.IntN(3)], From: to.Add(-time.Second - originsUpTo(random, 2*time.Second)), To: to}
	h.tell("", "%s: the console is to cut %s of %s, from %v to %v", who, name, cut.Feed, cut.From, cut.To)
	var replay ingest.Replay
	err := h.console(http.MethodPost, "/api/v1/replays", cut, &replay)
	if h.tell(fmt.Sprint("console, confirmed: ", err == nil), "%s is told: %+v, %v", who, replay, err); err == nil {
		if replay.Feed != cut.Feed && !slices.Contains(replay.Short, cut.Feed) {
			h.t.Errorf("%s was asked of %s, and is confirmed of %s with no word of why", name, cut.Feed, replay.Feed)
		}
		h.confirm(play, originsPlay{name: replay.Name, from: replay.From.String(), to: replay.To.String(), cameras: append([]string{replay.Feed}, replay.Angles...)})
	}
}

func (h *originsHall) upload(random *rand.Rand, who string) {
	play, name := h.attempt(random)
	film, encoder := h.newFilm("", 0), h.caller(node.EncoderFolder, "the operators")
	defer encoder.Close()
	feed := ingest.Feed{Name: media.ID{Feed: name, Take: ingest.NewTake()}.String(), Length: 1 + random.IntN(3), Inits: slices.Repeat([][]byte{cmaftest.Header()}, 3)}
	h.tell("", "%s: uploads %s", who, feed.Name)
	var err error
	for seq, inParts := 0, random.IntN(2) == 0; seq < feed.Length && err == nil; seq++ {
		parts, wholes := make([]ingest.Part, media.Parts), make([][]byte, 3)
		for i := range parts {
			parts[i] = film.rungs(media.PositionOf(seq, i))
			for rung := range wholes {
				wholes[rung] = append(wholes[rung], parts[i][rung]...)
			}
		}
		if inParts {
			err = encoder.PutParts(context.Background(), feed, seq, parts, 0)
		} else {
			err = encoder.Put(context.Background(), feed, seq, wholes)
		}
	}
	if h.tell(fmt.Sprint("upload, confirmed: ", err == nil), "%s is told of %s: %v", who, feed.Name, err); err == nil {
		h.confirm(play, originsPlay{name: feed.Name, upload: &film, length: feed.Length})
	}
}

func (h *originsHall) list(_ *rand.Rand, who string) {
	client := h.caller(node.OperatorFolder, "the operators")
	defer client.Close()
	all, err := client.Feeds(context.Background())
	h.tell(fmt.Sprint("list, answered: ", err == nil), "%s: lists %d feeds: %v", who, len(all), err)
}

// withdraw picks a recent replay, by the name that was confirmed or by its short one, or one of its angles.
func (h *originsHall) withdraw(random *rand.Rand, who string) {
	var play originsPlay
	h.locked(func() {
		if confirmed := slices.DeleteFunc(slices.Clone(h.plays), func(p *originsPlay) bool { return p.name == "" }); len(confirmed) > 0 {
			play = *confirmed[max(0, len(confirmed)-1-random.IntN(8))]
		}
	})
	name, short := play.name, media.ParseID(play.name).Feed
	switch how := random.IntN(4); {
	case name == "":
		return
	case how == 0:
		name = short
	case how == 1 && len(play.cameras) > 1:
		name = short + "." + play.cameras[1]
	}
	h.locked(func() { h.asked[name] = true })
	said, warned, err := h.command(who, "withdraw", name)
	if gone, _, _ := strings.Cut(said, ": withdrawn on"); err == nil {
		names := strings.Split(gone, ", ")
		if name == play.name && !strings.Contains(warned, "never settled") {
			names = append(names, name)
		}
		h.locked(func() {
			for _, name := range names {
				h.withdrawn[name] = cmp.Or(h.withdrawn[name], time.Now())
			}
		})
	}
}
