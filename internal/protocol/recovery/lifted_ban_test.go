package recovery_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// signedCopies returns a plan's file as each of the first three members has signed it.
func signedCopies(t *testing.T, known *identity.Cluster) (copies [][]byte, now time.Time) {
	now = time.Unix(0, keys.Credential(0, identity.Admin).Peer.NotBefore).Add(time.Hour)
	for member := range wire.Seat(3) {
		p, err := recovery.ParseFile(known, mustPlan(t, func([]*wire.RecoveryAccount) {}).File())
		if err == nil {
			err = p.Sign(keys.Credential(wire.MemberID(member), identity.Admin), now)
		}
		if err != nil {
			t.Fatal(err)
		}
		copies = append(copies, p.File())
	}
	return copies, now
}

func wantAuthorised(t *testing.T, known *identity.Cluster, file []byte, now time.Time) {
	p, err := recovery.ParseFile(known, file)
	if err == nil {
		err = recovery.Authorised(known, p.Signed(now), now)
	}
	if err != nil {
		t.Error(err)
	}
}

// The last change of members came during a ban, so every cluster file has that ban for good.
func TestABanInAClusterFileKeepsNobodyFromSigning(t *testing.T) {
	next := control.Unchanged(keys.Cluster)
	next.Members[2].Banned = true
	filed, err := keys.Cluster.Next(next)
	if err != nil {
		t.Fatal(err)
	}
	copies, now := signedCopies(t, filed)
	wantAuthorised(t, filed, bytes.Join(copies, nil), now)
}

func TestCopiesThatAnEditorSavedCanBeJoined(t *testing.T) {
	copies, now := signedCopies(t, keys.Cluster)
	for _, mark := range []string{"", "\ufeff"} {
		var joined []byte
		for _, file := range copies {
			joined = append(append(joined, mark...), bytes.TrimSpace(file)...)
		}
		wantAuthorised(t, keys.Cluster, joined, now)
	}
}
