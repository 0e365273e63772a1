package replaystore

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// What a file holds is said by its label. Its name is only a hint for when that cannot be read, and a short name does not say which
// of a feed's takes it is of. A read error may pass, so such a file is given up only if it can hold nothing that its copy lacks.
//
// New files have full names, so that a backup which is unpacked here writes over no other take. Earlier releases gave short ones.

// summary is what the naming of files needs of a take's description.
type summary struct {
	length           int
	settled, removed bool
}

func (s *Store) note(d media.Description) {
	if s.takes[d.Feed] == nil {
		s.takes[d.Feed] = map[media.ID]summary{}
	}
	was := s.takes[d.Feed][d.ID()]
	s.takes[d.Feed][d.ID()] = summary{d.Length, was.settled || d.Claim == media.Settled, was.removed || d.Removal != media.Kept}
}

// names gives the two that a key's file may have.
func (k key) names() (short, full string) {
	suffix := extension
	if k.seq != described {
		suffix = fmt.Sprintf("@%d%s", k.seq, extension)
	}
	return k.id.Feed + suffix, k.id.String() + suffix
}

// hintOf reads a file's name. The take is zero if that is a short one.
func hintOf(name string) key {
	id, text, _ := strings.Cut(strings.TrimSuffix(name, extension), "@")
	seq, err := strconv.Atoi(text)
	if err != nil {
		seq = described
	}
	return key{media.ParseID(id), seq}
}

// nameFor names a file after its take's full name. It takes the place of one that is damaged, and a seq also of its own that cannot be read.
func (s *Store) nameFor(k key) string {
	if name := s.fileOf(k); name != "" {
		return name
	}
	switch short, full := k.names(); {
	case k.seq == described && s.taken[full]:
		return k.id.String() + "@copy" + extension
	case !s.unread[full] && s.unread[short] && (!s.taken[short] || k.seq != described && s.owns(k, short)):
		return short
	default:
		return full
	}
}

// owns tells whether a file that cannot be read can only be that of one seq. A seq is saved after its description, so the
// descriptions on the disk say whose else it could be.
func (s *Store) owns(k key, name string) bool {
	if short, full := k.names(); name != short {
		return name == full
	}
	for other := range s.unread {
		if hint := hintOf(other); hint.id.Feed == k.id.Feed && hint.seq == described && !s.superseded(other) {
			return false
		}
	}
	for id, rival := range s.takes[k.id.Feed] {
		if id != k.id && !rival.removed && k.seq < rival.length && s.fileOf(key{id, k.seq}) == "" {
			return false
		}
	}
	return true
}

// superseded tells whether a file that cannot be read has a copy beside it, and so hides no seq and no rival. A description is
// never written over, and is still tried, since it may have a withdrawal that its copy lacks.
func (s *Store) superseded(name string) bool {
	hint := hintOf(name)
	for id, take := range s.takes[hint.id.Feed] {
		switch k := (key{id, hint.seq}); {
		case s.fileOf(k) == "":
		case k.seq != described && s.owns(k, name), k == hint, k.seq == described && hint.id.Take == 0 && take.settled && s.alone(id):
			return true
		}
	}
	return false
}

// alone tells whether all of a feed's files that can be read are of one take.
func (s *Store) alone(id media.ID) bool {
	for k := range s.files { // only this goroutine changes it
		if k.id.Feed == id.Feed && k.id != id {
			return false
		}
	}
	return true
}
