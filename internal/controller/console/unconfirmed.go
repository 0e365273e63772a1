package console

import (
	"errors"
	"net/http"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/revoked"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/operator"
)

// unconfirmed is an answer about a record that too few witnesses have. Its status is a success, but not that of a confirmed one.
type unconfirmed struct {
	status int
	value  any
}

// answerWrite is the answer to a change that has ended with err.
func answerWrite(err error) (any, error) {
	if errors.Is(err, register.ErrUnconfirmed) {
		return unconfirmed{http.StatusAccepted, operator.Unconfirmed{Why: err.Error(), Alone: errors.Is(err, revoked.ErrNoMajority)}}, nil
	}
	return nil, err
}

// answerRead is the same for a read. value is given why that is not yet confirmed, or nothing.
func answerRead(err error, value func(why string) any) (any, error) {
	switch {
	case err == nil:
		return value(""), nil
	case errors.Is(err, register.ErrUnheard):
		return unconfirmed{http.StatusNonAuthoritativeInfo, value(err.Error())}, nil
	case errors.Is(err, register.ErrUnconfirmed):
		return value(err.Error()), nil
	}
	return nil, err
}
