package replaystore

import "crypto/rand"

// A backup that runs while a replay expires has its description, and lacks some of its seqs. That is no loss. So a description says in
// which folder its replay has been whole, and a folder is known by the name of an empty file, which no backup has.
const identityExtension = ".folder"

// identify gives the folder's identity, which it draws if there is none.
func (s *Store) identify() (string, error) {
	if len(s.identities) == 0 {
		name := rand.Text() + identityExtension
		if err := s.Mark(name); err != nil {
			return "", err
		}
		s.identities = []string{name}
	}
	return s.identities[0], nil
}
