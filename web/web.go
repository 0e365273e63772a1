// Package web embeds the built pages and the player library. The sources are the TypeScript folders beside it.
package web

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"fmt"
	"mime"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
)

//go:embed dist
var dist embed.FS

// Bundle serves what was built from one folder of web/, such as "fan", at the root of the request's path.
//
// A full house loads the page over the links that carry the video. So each file is compressed, once, and a phone
// that has it already is told so.
func Bundle(folder string) http.Handler {
	entries, err := dist.ReadDir("dist/" + folder)
	if err != nil {
		panic(err) // folder is a constant
	}
	files := map[string]func() file{}
	for _, entry := range entries {
		files[entry.Name()] = sync.OnceValue(func() file { return load(path.Join("dist", folder, entry.Name())) })
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := cmp.Or(strings.TrimPrefix(r.URL.Path, "/"), "index.html")
		if files[name] == nil {
			http.NotFound(w, r)
			return
		}
		f := files[name]()
		w.Header().Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
		w.Header().Set("Cache-Control", "no-cache")
		w.Header().Set("ETag", f.etag)
		w.Header().Set("Vary", "Accept-Encoding")
		body := f.plain
		if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
			w.Header().Set("Content-Encoding", "gzip")
			body = f.zipped
		}
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(body))
	})
}

type file struct {
	plain, zipped []byte
	etag          string
}

// load compresses a file, unless the build has. It cannot fail: it reads embedded files and writes to memory.
func load(name string) file {
	plain, _ := dist.ReadFile(name)
	zipped, err := dist.ReadFile(name + ".gz")
	if err != nil {
		zipped = compress(plain)
	}
	sum := sha256.Sum256(plain)
	return file{plain, zipped, fmt.Sprintf(`W/"%x"`, sum[:8])}
}

func compress(plain []byte) []byte {
	var zipped bytes.Buffer
	zipper, _ := gzip.NewWriterLevel(&zipped, gzip.BestCompression)
	_, _ = zipper.Write(plain)
	_ = zipper.Close()
	return zipped.Bytes()
}
