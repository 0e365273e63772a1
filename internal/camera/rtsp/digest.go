package rtsp

import (
	"errors"
	"net/http"
	"net/url"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	"github.com/icholy/digest"
)

// signer makes the digests of a password. The library's own have no qop, and keep to the camera's first nonce.
type signer struct {
	user      *url.Userinfo
	challenge *digest.Challenge // the newest, or nil
	count     int               // of the requests that have answered that
}

func (s *signer) hear(r *base.Response) {
	if challenge, err := digest.FindChallenge(http.Header{"Www-Authenticate": r.Header["WWW-Authenticate"]}); err == nil {
		s.challenge, s.count = challenge, 0
	}
}

// sign leaves it to the library which requests are signed.
func (s *signer) sign(r *base.Request) {
	if s.challenge == nil || r.Header["Authorization"] == nil {
		return
	}
	s.count++
	password, _ := s.user.Password()
	signed, err := digest.Digest(s.challenge, digest.Options{
		Method: string(r.Method), URI: r.URL.CloneWithoutCredentials().String(), Count: s.count, Username: s.user.Username(), Password: password,
	})
	if err == nil { // or else the camera may yet take the library's
		r.Header["Authorization"] = base.HeaderValue{signed.String()}
	}
}

// signed asks once more if the camera has refused the digest, since it may have named a new nonce.
func signed(ask func() (*base.Response, error)) (*base.Response, error) {
	answer, err := ask()
	if refusal, ok := errors.AsType[liberrors.ErrClientBadStatusCode](err); ok && refusal.Code == base.StatusUnauthorized {
		return ask()
	}
	return answer, err
}
