package demo

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill"
)

// everything is what a guest of honour's ticket opens.
func (d *Demo) everything() rights.Set {
	all := rights.Set{{Feed: rights.All}}
	for _, camera := range d.Venue.Feeds {
		if camera.Restricted {
			all = append(all, rights.Grant{Feed: camera.Name})
		}
	}
	return all
}

// asPost lets a visitor of the console try a role: /?as=replay, /?as=draft or /?as=operator. Its calls then bring a login of that role.
func (d *Demo) asPost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if post := r.URL.Query().Get("as"); post != "" {
			keys, err := trust.Load(filepath.Join(d.Folder(d.Venue.Controllers[0].Name), node.KeysFolder))
			var password string
			if err == nil {
				password, err = keys.PasswordFor(trust.Login{Name: "visitor", Post: trust.Post(post), Until: time.Now().Add(evening)}, time.Now())
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			http.SetCookie(w, &http.Cookie{Name: "login", Value: password, HttpOnly: true, SameSite: http.SameSiteStrictMode})
		} else if r.URL.Path == "/" {
			http.SetCookie(w, &http.Cookie{Name: "login", MaxAge: -1})
		} else if login, err := r.Cookie("login"); err == nil {
			r.Header.Set("Authorization", "Bearer "+login.Value)
		}
		next.ServeHTTP(w, r)
	})
}

// watchFolder runs `kestrel watch` on a new folder, for as long as the hall is open.
func (d *Demo) watchFolder(operator string) (folder string, _ error) {
	folder = filepath.Join(d.Dir, "drop")
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return "", err
	}
	d.run(func(ctx context.Context) error {
		watch := exec.CommandContext(ctx, d.Program(drill.Product), "watch", "--dir", operator, folder)
		watch.Stderr = os.Stderr
		return watch.Run()
	})
	return folder, nil
}
