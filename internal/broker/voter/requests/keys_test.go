package requests_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAResultSignedByNewKeysCountsOnceTheClientKnowsThem(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	o := r.submit(c)
	key := func(id int) ed25519.PrivateKey { return r.keys.Key(fmt.Sprint("replacement-", id)) }
	next := identitytest.Changed(r.keys.Cluster, func(config *wire.Cluster) {
		for id, m := range config.Members {
			m.BrokerKey = key(id).Public().(ed25519.PublicKey)
		}
	})
	for id, b := range r.brokers {
		b.notary = identity.NewNotary(next, wire.MemberID(id), key(id))
	}
	if r.execute(session(1), 0, 1, 2, 3, 4, 5, 6); o.calls > 0 {
		t.Fatalf("believed %v, %v", o.result, o.err)
	}
	c.Trust.Set(next)
	if r.RunFor(time.Second); o.result.GetProducer().GetSession() != 1 {
		t.Errorf("got %+v", o)
	}
}
