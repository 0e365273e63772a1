package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound/greeting"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// nextRadioAfter is how long a request waits for one radio alone.
const nextRadioAfter = media.PartTime

// anyRadio makes each request over whichever of the machine's radios works now. An open connection shows only that its radio
// worked once, and a quick one may be on no link of the venue's. So the radio that answered last is asked first, and the others
// as soon as it is slow, fails or is refused.
type anyRadio struct {
	radios []http.RoundTripper
	last   atomic.Int64
}

func (c Config) transport() *anyRadio {
	var radios []viewer.Path
	for _, text := range c.Links {
		if _, radio := parseLink(text); !slices.Contains(radios, radio) {
			radios = append(radios, radio)
		}
	}
	if radios == nil {
		radios = []viewer.Path{{}}
	}
	all := &anyRadio{}
	for _, radio := range radios {
		all.radios = append(all.radios, &http.Transport{DialContext: c.dialer(radio), TLSClientConfig: c.TLS.Clone(), MaxResponseHeaderBytes: greeting.MaxBytes})
	}
	return all
}

// attempt is how a request went over one radio. The response has been read whole, since a radio can fail halfway too.
type attempt struct {
	radio    int
	response *http.Response
	err      error
	unplaced bool
}

// RoundTrip takes only requests with no body.
func (a *anyRadio) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	attempts, first := make(chan attempt, len(a.radios)), int(a.last.Load())
	var failed attempt
	for begun, over := 0, 0; over < len(a.radios); {
		var slow <-chan time.Time
		if radio := (first + begun) % len(a.radios); begun < len(a.radios) {
			go func() { attempts <- a.try(radio, request.Clone(ctx)) }()
			begun, slow = begun+1, time.After(nextRadioAfter)
		}
		select {
		case <-slow:
		case tried := <-attempts:
			if over++; tried.err == nil && !tried.unplaced {
				a.last.Store(int64(tried.radio))
				return tried.response, nil
			} else if failed.err == nil { // the radio that failed may be the one that the venue serves
				failed = tried
			}
		}
	}
	return failed.response, failed.err
}

func (a *anyRadio) try(radio int, request *http.Request) attempt {
	response, err := a.radios[radio].RoundTrip(request)
	if err != nil {
		return attempt{err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, discovery.MaxDocumentBytes))
	if err != nil {
		return attempt{err: err}
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return attempt{radio, response, nil, strings.HasPrefix(string(body), discovery.Unplaced)}
}

// CloseIdleConnections is for http.Client's method of that name.
func (a *anyRadio) CloseIdleConnections() {
	for _, radio := range a.radios {
		(&http.Client{Transport: radio}).CloseIdleConnections()
	}
}
