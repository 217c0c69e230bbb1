package private_test

import (
	"crypto/ecdh"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestAnEventOpensThoughAnUnrelatedVoteBeforeItIsLost(t *testing.T) {
	known.Bug(t)
	reading, _ := ecdh.X25519().NewPrivateKey(slices.Repeat([]byte{1}, 32))
	kept := identitytest.New(4, 1, func(c *wire.Cluster) {
		c.Members[0].ReadingKey, c.Topics[0].Readers, c.Groups = reading.PublicKey().Bytes(), []uint32{0}, nil
	}).Cluster
	lost := identitytest.Changed(kept, func(c *wire.Cluster) { c.Settings.RetentionAge++ }).WithBeacon(make([]byte, 32))
	sent, _, err := new(private.Writer).Encrypt(nil, lost, lane.Fields{Lane: lane.ID{Topic: 1}, Value: []byte("pay 10")})
	if err != nil {
		t.Fatal(err)
	}
	sameReaders := func(topic wire.TopicID, _ uint64) (*wire.Readership, error) { return kept.Readership(topic), nil }
	if _, _, err := private.NewReader(0, []*ecdh.PrivateKey{reading}, nil).OpenAsked(kept, sent.Append(nil), lane.Origin{}, sameReaders); err != nil {
		t.Error("with all that a recovery kept: ", err)
	}
}
