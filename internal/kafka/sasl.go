package kafka

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/kafka/pool"
)

const (
	saslMechanism = "PLAIN"
	// Until it has signed in, a client may send only so many requests, of so many bytes. It may ask for the versions twice.
	maxSignInRequests, maxSignInBytes = 4, 4 << 10
)

var (
	errSignIn   = errors.New("clients must sign in by SASL PLAIN, with version 1 of the handshake")
	errNoSignIn = fmt.Errorf("this gateway has no --users, or the client has signed in already: %w", kerr.IllegalSaslState)
)

// User is one who signs in with a password, and then acts under a profile of its own.
type User struct {
	Password string
	Clients  *pool.Pool
}

// signIn answers requests, one at a time, until the connection is a user's. Nothing else runs for it meanwhile.
func (c *conn) signIn(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.close)()
	for left := maxSignInRequests; c.Users != nil; left-- {
		if left == 0 || c.turnedAway {
			return errSignIn
		}
		t, err := c.nextRequest(ctx, c.socket)
		if err != nil {
			return fmt.Errorf("it did not sign in: %w", err)
		}
		response := t.answer(ctx)
		if response == nil {
			return errSignIn
		}
		if _, err := c.socket.Write(appendResponse(nil, t.correlation, response)); err != nil {
			return err
		}
	}
	return nil
}

func (c call) saslHandshake(_ context.Context, q *kmsg.SASLHandshakeRequest, r *kmsg.SASLHandshakeResponse) error {
	if c.Users == nil {
		return errNoSignIn
	}
	r.SupportedMechanisms = []string{saslMechanism}
	if q.Mechanism != saslMechanism {
		r.ErrorCode = kerr.UnsupportedSaslMechanism.Code
	} else if q.Version == 0 { // the password would follow outside any request
		r.ErrorCode = kerr.UnsupportedVersion.Code
	}
	c.turnedAway = r.ErrorCode != 0
	return nil
}

// saslAuthenticate takes the message of RFC 4616: whom to act as, a name and a password.
func (c call) saslAuthenticate(_ context.Context, q *kmsg.SASLAuthenticateRequest, _ *kmsg.SASLAuthenticateResponse) error {
	if c.Users == nil {
		return errNoSignIn
	}
	as, rest, _ := strings.Cut(string(q.SASLAuthBytes), "\x00")
	name, password, _ := strings.Cut(rest, "\x00")
	user, known := c.Users[name]
	given, wanted := sha256.Sum256([]byte(password)), sha256.Sum256([]byte(user.Password))
	if c.turnedAway = subtle.ConstantTimeCompare(given[:], wanted[:]) == 0 || !known || as != "" && as != name; c.turnedAway {
		return fmt.Errorf("user %.64q is unknown, or has another password: %w", name, kerr.SaslAuthenticationFailed)
	}
	c.Gateway, c.origin = c.asUser[name], c.origin+" user "+name
	return nil
}
