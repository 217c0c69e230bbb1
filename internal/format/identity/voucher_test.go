package identity_test

import (
	"crypto/ed25519"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func openCommit(t *testing.T, keys *identitytest.Keys, vouchers ...*wire.Signed) *identity.Request {
	t.Helper()
	commit := &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: &wire.Commit{Vouchers: vouchers}}}
	signed, err := keys.Credential(0, identity.Worker).SignRequest(keys.Cluster, &wire.Request{Op: &wire.Request_Group{Group: commit}})
	if err != nil {
		t.Fatal(err)
	}
	opened, err := keys.Cluster.OpenRequest(signed.Signed)
	if err != nil {
		t.Fatal(err)
	}
	return opened
}

func TestVouchersAreSoundUpToTheFirstBadOne(t *testing.T) {
	keys := identitytest.New(4, 1)
	voucher := &wire.Voucher{Worker: 7}
	good := keys.Notary(1).Sign(identity.DomainVoucher, voucher)
	for name, change := range map[string]func(*wire.Signed){
		"broker":    func(s *wire.Signed) { s.Broker = 2 },
		"body":      func(s *wire.Signed) { s.Body[1]++ },
		"signature": func(s *wire.Signed) { s.Signature[0]++ },
		"domain":    func(s *wire.Signed) { s.Signature = keys.Notary(1).Sign(identity.DomainRoot, voucher).Signature },
	} {
		bad := proto.CloneOf(good)
		change(bad)
		if sound := keys.Cluster.SoundVouchers(openCommit(t, keys, good, bad, good)); len(sound) != 1 {
			t.Errorf("with another %s in the second, %d are sound", name, len(sound))
		}
	}
}

// A request may wait in a pool while a broker's key is replaced.
func TestVouchersAreJudgedByTheKeysInForce(t *testing.T) {
	keys := identitytest.New(4, 1)
	key := keys.Key("next")
	next := identitytest.Changed(keys.Cluster, func(c *wire.Cluster) { c.Members[1].BrokerKey = key.Public().(ed25519.PublicKey) })
	byOld := openCommit(t, keys, keys.Notary(1).Sign(identity.DomainVoucher, &wire.Voucher{}))
	byNew := openCommit(t, keys, identity.NewNotary(next, 1, key).Sign(identity.DomainVoucher, &wire.Voucher{}))
	if old, fresh := next.SoundVouchers(byOld), next.SoundVouchers(byNew); len(old) != 0 || len(fresh) != 1 {
		t.Errorf("%d vouchers are sound under the replaced key, and %d under the new one", len(old), len(fresh))
	}
}
