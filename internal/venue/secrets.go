package venue

import (
	"regexp"
	"slices"
)

// A URL in the venue file may hold a password or a token. Each is needed by one kind of node, and no other's copy of the file has it.

// Needs says which of those a node is given. The zero value is none.
type Needs struct {
	Sources bool // the feeds' sources, for an encoder
	KeySet  bool // doors.jwks, for an edge
}

// For is the venue as a node with some needs is given it.
func (v *Venue) For(needs Needs) *Venue {
	own := *v
	if !needs.Sources {
		own.Feeds = slices.Clone(v.Feeds)
		for i := range own.Feeds {
			own.Feeds[i].Source, own.Feeds[i].MoreSources = "", nil
			own.Feeds[i].StandbySources = slices.Repeat([]string{"hidden"}, len(v.Feeds[i].StandbySources)) // the status tells whether one is ready
		}
	}
	if !needs.KeySet {
		own.Doors.JWKS = ""
	}
	own.Etcd.Endpoints = nil
	for _, endpoint := range v.Etcd.Endpoints {
		own.Etcd.Endpoints = append(own.Etcd.Endpoints, credentials.ReplaceAllString(endpoint, "://"))
	}
	return &own
}

// credentials in an endpoint are needed by nobody. etcd's client passes over them, and the status quotes the endpoints.
var credentials = regexp.MustCompile(`://[^/]*@`)
