package trust

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// Browsers cannot be handed a certificate easily, so operators sign in to the console with a password. It is always
// 128 random bits, which is why a plain hash guards it and guessing needs no limit.

// RotatePassword gives the authority in dir a new password for operators. It ends all sessions once controllers have it.
func RotatePassword(dir string) error {
	return writeFiles(dir, map[string][]byte{passwordFile: []byte(rand.Text() + "\n")})
}

// Password is what operators sign in with.
func (a *Authority) Password() string { return strings.TrimSpace(string(a.password)) }

func signInKey(password string) []byte {
	sum := sha256.Sum256([]byte(strings.TrimSpace(password)))
	return sum[:]
}

func readSignInKey(path string) ([]byte, error) {
	key, err := readPrivate(path)
	if err == nil && len(key) != sha256.Size {
		return nil, fmt.Errorf("%s has %d bytes, want %d", path, len(key), sha256.Size)
	}
	return key, err
}

// sessionKey signs sessions, and is nil on all but controllers. It comes from the password and from a secret of the
// roots that sign, so that replacing either ends every session, and a stolen controller's power to make them.
func (r *keyring) sessionKey() []byte {
	if r.planKey == nil {
		return nil
	}
	mac := hmac.New(sha256.New, r.planKey.Seed())
	mac.Write(r.signInKey)
	return mac.Sum(nil)
}

// CheckPassword tells whether password is the operators'. Only controllers know.
func (k *Keys) CheckPassword(password string) bool {
	return len(strings.TrimSpace(password)) >= secretLength && hmac.Equal(signInKey(password), k.current.Load().signInKey)
}

// deskKey signs the passes of sessions, so that none is taken for a session's own token.
func (r *keyring) deskKey() []byte {
	if key := r.sessionKey(); key != nil {
		return append(key, "desk"...)
	}
	return nil
}

// SignIn is what a session's token stands for.
type SignIn struct {
	ID    string
	Until time.Time
	Login Login
}

// Session makes a token that stands for a sign-in, on every controller and across restarts.
func (k *Keys) Session(until time.Time) (string, error) { return k.SessionOf(SharedPassword, until) }

// SessionOf is Session for any login. It does not outlast that.
func (k *Keys) SessionOf(l Login, until time.Time) (string, error) {
	if !l.Until.IsZero() && l.Until.Before(until) {
		until = l.Until
	}
	return SignIn{rand.Text(), until, l}.token(k.current.Load().sessionKey())
}

// CheckSession is nil unless Session made the token, and it has not run out.
func (k *Keys) CheckSession(token string, now time.Time) *SignIn {
	return checkSignIn(k.current.Load().sessionKey(), token, now)
}

// DeskPass makes a second token for a sign-in, which the console's page may hold.
func (k *Keys) DeskPass(s SignIn) (string, error) { return s.token(k.current.Load().deskKey()) }

// CheckDeskPass is nil unless DeskPass made the token, and it has not run out.
func (k *Keys) CheckDeskPass(token string, now time.Time) *SignIn {
	return checkSignIn(k.current.Load().deskKey(), token, now)
}

type sessionClaims struct {
	jwt.RegisteredClaims
	// Login is left out for the shared password.
	Login *Login `json:"login,omitempty"`
}

func (s SignIn) token(key []byte) (string, error) {
	claims := sessionClaims{RegisteredClaims: jwt.RegisteredClaims{ID: s.ID, ExpiresAt: jwt.NewNumericDate(s.Until)}}
	if s.Login != SharedPassword {
		claims.Login = &s.Login
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(key)
}

func checkSignIn(key []byte, token string, now time.Time) *SignIn {
	var claims sessionClaims
	_, err := jwt.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return key, nil },
		jwt.WithValidMethods([]string{"HS256"}), jwt.WithExpirationRequired(), jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil || len(key) == 0 || claims.ID == "" {
		return nil
	}
	return &SignIn{claims.ID, claims.ExpiresAt.Time, *cmp.Or(claims.Login, &SharedPassword)}
}

// Cameras cannot hold a certificate either, so they show a key of the same kind.

// RotateCameraKey gives the authority in dir a new key for cameras.
func RotateCameraKey(dir string) error {
	return writeFiles(dir, map[string][]byte{cameraKeyFile: []byte(rand.Text() + "\n")})
}

// CameraKeys gives the keys that open a feed: first its own, which tells nothing of any other, and then the master key that it is derived
// from. With no master key there are none.
func CameraKeys(master, feed string) []string {
	if master == "" {
		return nil
	}
	const keyBytes = 15 // some cameras take 32 characters at most
	mac := hmac.New(sha256.New, []byte(master))
	mac.Write([]byte("camera " + feed))
	return []string{base32.StdEncoding.EncodeToString(mac.Sum(nil)[:keyBytes]), master}
}

// CameraKey is the cameras' master key. Only the encoder knows.
func (k *Keys) CameraKey() string { return strings.TrimSpace(string(k.current.Load().cameraKey)) }
