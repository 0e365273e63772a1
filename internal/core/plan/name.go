package plan

import "regexp"

// NameRule says, for an error, what ValidName wants.
const NameRule = "1 to 63 letters, digits, '.', '-' or '_', starting with a letter or a digit"

var name = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidName tells whether a node or a feed may be called so. Names become folders, files and parts of URLs.
func ValidName(text string) bool { return name.MatchString(text) }
