// Package web embeds the built pages and the player library. The sources are the TypeScript folders beside it.
package web

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed dist
var dist embed.FS

// Bundle serves what was built from one folder of web/, such as "fan", at the root of the request's path.
func Bundle(folder string) http.Handler {
	files, err := fs.Sub(dist, "dist/"+folder)
	if err != nil {
		panic(err) // folder is a constant
	}
	return http.FileServerFS(files)
}
