package camera

import (
	"cmp"
	"errors"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// leastToken is the length from which a piece of a URL's path or query may be a key. Shorter ones, such as "live", are also plain words.
const leastToken = 8

var anyURL = regexp.MustCompile(`['"]?[a-zA-Z][\w+.-]*://\S*`)

// redact words why a source ended, without its secrets or any of the keys. ffmpeg derives further URLs from the source's, and a server may quote a piece
// of it or hand out keys of its own. So no URL is kept at all, nor any piece of the source's that may be a secret.
func redact(err error, source string, keys ...string) string {
	why := cmp.Or(err, errors.New("the source ended")).Error()
	if strings.Contains(source, "://") {
		why = strings.ReplaceAll(why, source, "the source")
	}
	for _, secret := range append(keys, secretsOf(source)...) {
		edge := `(^|$|[^[:alnum:]])`
		if len(secret) >= leastToken {
			edge = `()`
		}
		why = regexp.MustCompile(edge+regexp.QuoteMeta(strings.ToValidUTF8(secret, "\uFFFD"))+edge).ReplaceAllString(why, "${1}SECRET${2}")
	}
	return anyURL.ReplaceAllLiteralString(why, "(a URL)")
}

// secretsOf gives each as it was typed and as it is meant, the longest first.
func secretsOf(source string) (secrets []string) {
	_, rest, _ := strings.Cut(source, "://")
	end := strings.IndexAny(rest+"/", "/?#")
	if at := strings.LastIndex(rest[:end], "@"); at >= 0 {
		user, password, _ := strings.Cut(rest[:at], ":")
		secrets = append(secrets, cmp.Or(password, user))
	}
	for _, token := range strings.FieldsFunc(rest[end:], func(r rune) bool { return strings.ContainsRune("/?#&;=", r) }) {
		if len(token) >= leastToken {
			secrets = append(secrets, token)
		}
	}
	for _, typed := range secrets {
		if meant, err := url.PathUnescape(typed); err == nil && meant != typed {
			secrets = append(secrets, meant)
		}
	}
	slices.SortFunc(secrets, func(a, b string) int { return len(b) - len(a) })
	return slices.DeleteFunc(secrets, func(s string) bool { return s == "" })
}
