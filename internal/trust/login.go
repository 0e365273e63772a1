package trust

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A login is one person's password for the console. It says who they are and what they may do, under a key that every controller has. So
// nothing is stored or rolled out, and it ends with the operators' password, or with the roots.

// Post is what a login may do. Each may do all that those before it may.
type Post string

// The posts.
const (
	DraftPost    Post = "draft"    // looks, blacks out, and cuts drafts
	ReplayPost   Post = "replay"   // also publishes, approves and retitles
	OperatorPost Post = "operator" // may do anything
)

var posts = []Post{DraftPost, ReplayPost, OperatorPost}

// May tells whether a post has the powers of another.
func (p Post) May(needed Post) bool { return slices.Index(posts, p) >= slices.Index(posts, needed) }

// Login is who has signed in.
type Login struct {
	Name string `json:"name"`
	Post Post   `json:"role"`
	// Until is zero for the two that everybody shares.
	Until time.Time `json:"until,omitzero"`
}

// These have names that no person's login can have.
var (
	SharedPassword = Login{Name: "(operators' password)", Post: OperatorPost}
	Certificate    = Login{Name: "(operator's folder)", Post: OperatorPost}
)

// MaxLoginLife is a season, and more.
const MaxLoginLife = 400 * 24 * time.Hour

// loginName keeps a password to what any header, shell and keyboard take.
var loginName = regexp.MustCompile(`^[a-z0-9][a-z0-9._@-]{0,39}$`)

// LoginName is a name as a login has it.
func LoginName(typed string) (string, error) {
	name := strings.ToLower(trimUnseen(typed))
	if !loginName.MatchString(name) {
		return "", fmt.Errorf("the name %q must be 1 to 40 of the letters a to z, digits, '.', '-', '_' or '@', such as anna.berg", typed)
	}
	return name, nil
}

// PasswordFor makes a login's. Only controllers can.
func (k *Keys) PasswordFor(l Login, now time.Time) (string, error) {
	key := k.current.Load().sessionKey()
	switch life := l.Until.Sub(now); {
	case key == nil:
		return "", errors.New("only a controller makes logins")
	case !loginName.MatchString(l.Name):
		return "", fmt.Errorf("%q is no login's name", l.Name)
	case !slices.Contains(posts, l.Post):
		return "", fmt.Errorf("the role %q must be one of %v", l.Post, posts)
	case life <= 0 || life > MaxLoginLife:
		return "", fmt.Errorf("a login lasts for up to %d days", MaxLoginLife/(24*time.Hour))
	}
	return sealLogin(key, fmt.Sprintf("%s:%s:%s", l.Name, l.Post, strconv.FormatInt(l.Until.Unix(), 36))), nil
}

func sealLogin(key []byte, text string) string {
	const sealBytes = 20
	mac := hmac.New(sha256.New, append(key, "login"...))
	mac.Write([]byte(text))
	return text + ":" + base32.StdEncoding.EncodeToString(mac.Sum(nil)[:sealBytes])
}

// CheckLogin finds whose a password is. It is nil if that is nobody's, or has run out.
func (k *Keys) CheckLogin(password string, now time.Time) *Login {
	if k.CheckPassword(password) {
		return new(SharedPassword)
	}
	key, fields := k.current.Load().sessionKey(), strings.Split(trimUnseen(password), ":")
	if key == nil || len(fields) != 4 || !hmac.Equal([]byte(sealLogin(key, strings.Join(fields[:3], ":"))), []byte(strings.Join(fields, ":"))) {
		return nil
	}
	until, _ := strconv.ParseInt(fields[2], 36, 64) // a controller wrote it
	if now.Unix() >= until {
		return nil
	}
	return &Login{fields[0], Post(fields[1]), time.Unix(until, 0)}
}
