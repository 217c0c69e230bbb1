package batch_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestABatchCannotNameLaterReadersThanItsEventsDo(t *testing.T) {
	keys := identitytest.New(4, 1)
	producer := keys.Credential(0, identity.Producer)
	seal := func(readership uint32) (*batch.Batch, error) {
		b := batch.NewBuilder(0)
		b.Add(&lane.Fields{Key: []byte("\xf7\x9c\x00tlp\xc1\x01\x05\x00\x00\x00")})
		return b.Seal(keys.Cluster, producer.Signer, batch.Terms{Key: producer.Peer.Key, Cursor: make([]byte, batch.MaxCursor), Readership: readership})
	}
	if _, err := seal(6); !errors.Is(err, batch.ErrMalformed) {
		t.Errorf("an event for version 5 in a batch for 6: %v", err)
	}
	b, err := seal(5)
	if err != nil || b.Readership != 5 || len(b.Cursor) != batch.MaxCursor || !b.Verify(keys.Cluster) {
		t.Fatalf("got %+v, %v", b, err)
	}
	if other, _ := seal(4); other.Hash == b.Hash {
		t.Error("the signature does not cover the version")
	}
	third := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.ThirdRules) }).Cluster
	if b.KnownUnder(third) || !b.KnownUnder(keys.Cluster) {
		t.Error("only the fourth rules know such a batch")
	}
}
