package requests_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestARevocationIsTakenThoughAStolenKeyHasFilledTheMembersRoom(t *testing.T) {
	const flood = 17_000
	r := newRig()
	send := func(author *identity.Credential, count int, op *wire.Request) {
		conn := r.raw(author, new(int)).Conn()
		for i := range count {
			request, err := author.SignRequest(r.keys.Cluster, &wire.Request{Nonce: fmt.Append(nil, i), Expires: math.MaxInt64, Op: op.Op})
			if err != nil {
				t.Fatal(err)
			}
			conn.Send(wire.Encode(&wire.FrontCall{Call: &wire.FrontCall_Submit{Submit: request.Signed}}))
		}
		r.RunFor(3 * time.Second)
	}
	send(r.keys.Credential(0, identity.Reader), flood, &wire.Request{})
	if len(r.submitted) == flood {
		t.Fatal("the room is not full")
	}
	send(r.keys.Credential(0, identity.Admin), 1, &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{}}})
	if !control.IsRevocation(r.submitted[len(r.submitted)-1]) {
		t.Error("the revocation was ignored")
	}
}
