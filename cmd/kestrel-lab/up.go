package main

import (
	"context"
	"os"

	"github.com/kestrel-fabric/kestrel/lab/demo"
)

func init() {
	lab.Add("up", "", "Start a small hall with real video, to watch and to break.", &upCmd{})
}

type upCmd struct {
	Source string `placeholder:"FILE|URL" help:"Play your own video on the first camera. A URL on 0.0.0.0 waits for an SRT, RTMP or RTSP push."`
	Listen string `default:"127.0.0.1:8080" help:"Where browsers connect, and each gets a ticket. :8080 lets in phones on your network. The console is on the next port, on loopback."`
	Dir    string `default:"runs/up" help:"Where the logs and the records go."`
	Fans   int    `default:"24" help:"The size of the background crowd."`
}

func (c *upCmd) Run(ctx context.Context) error { return demo.Up(ctx, demo.Options(*c), os.Stdout) }
