package discovery

import (
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
)

// ordered lists its feeds in the order given.
type ordered struct {
	catalogue
	all []media.Description
}

func (o *ordered) Feeds() iter.Seq2[string, media.Description] {
	return func(yield func(string, media.Description) bool) {
		_ = slices.ContainsFunc(o.all, func(d media.Description) bool { o.Store(d.Feed, d); return !yield(d.Feed, d) })
	}
}

// holder is at a venue that restricts the tunnel.
type holder rights.Set

func (h holder) Shows(f rights.Footage) bool {
	return rights.Set(h).Opens(time.Now(), f, f.Camera == "tunnel")
}

func (h holder) NextChange() time.Time { return rights.Set(h).NextChange(time.Now()) }

func TestListsAndThumbnailsGoByTheTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		take := func(name, camera, lead string) media.Description {
			d := media.Description{Feed: name, Take: 1, Title: name, Renditions: []media.Rendition{{Init: []byte(name)}}}
			if camera != "" {
				d.Kind, d.Length, d.Shot = media.Replay, 1, media.Shot{Camera: camera, Source: camera, Picture: []byte("JPEG")}
			}
			if lead != "" {
				d.Shot.Lead = media.ID{Feed: lead, Take: 1}
			}
			return d
		}
		link := mount(&ordered{all: []media.Description{
			take("main", "", ""), take("tunnel", "", ""),
			take("row.main", "main", "row"), take("row", "tunnel", ""), take("goal.tunnel", "tunnel", "goal"), take("goal", "main", ""),
		}})
		halfTime := time.Now().Add(3 * time.Second)
		tickets := map[string]holder{"": nil, "vip": {{Feed: rights.All}, {Feed: "tunnel"}}, "half": {{Feed: "tunnel", From: halfTime.Unix()}}}
		link.Viewers = func(r *http.Request) (Viewer, error) { return tickets[r.URL.Query().Get("ticket")], nil }
		client := hosts{"link": link}.client()
		for ticket, want := range map[string]string{"": "[main/ row/main goal/main]", "vip": "[main/ tunnel/ row/tunnel +main goal/main +tunnel]", "half": "[]"} {
			client.Tickets = map[string]string{"https://link": ticket}
			all, err := client.Programme(t.Context())
			var got []string
			for _, f := range all.Feeds {
				got = append(got, f.Title+"/"+f.Camera)
				for _, angle := range f.Angles {
					got = append(got, "+"+angle.Title)
				}
			}
			picture := httptest.NewRecorder()
			request := httptest.NewRequest(http.MethodGet, "/?ticket="+ticket, nil)
			request.SetPathValue("feed", "row")
			if link.ServePicture(picture, request); err != nil || fmt.Sprint(got) != want || (picture.Code == http.StatusOK) != (ticket == "vip") {
				t.Errorf("%q is listed %v, and gets the tunnel's thumbnail with %d: %v", ticket, got, picture.Code, err)
			}
		}

		var before Programme
		var after Change
		get := func(version string, answer any) {
			if err := httpcall.Get(t.Context(), client.HTTP, "https://link/v1/feeds?ticket=half&after="+version, MaxDocumentBytes, answer); err != nil {
				t.Fatal(err)
			}
		}
		get("", &before)
		if get(before.Version, &after); !time.Now().Equal(halfTime) || len(after.Parts) != 3 || after.Parts[0].Feed.Name != "tunnel" {
			t.Errorf("%v after half time, a page that waits is told %+v", time.Since(halfTime), after)
		}
		if get(after.Version, &after); time.Since(halfTime) != longestHold || len(after.Parts) != 1 || after.Parts[0].Count != 3 {
			t.Errorf("with no change it is told %+v", after)
		}
	})
}
