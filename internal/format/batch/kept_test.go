package batch_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestOnlyAnOldStreamsBundleMayHaveAnOldErasSignatures(t *testing.T) {
	const serial = 1 << 32
	keys := identitytest.New(4, 1)
	opening := identitytest.Opening(keys.Cluster, serial, 5, 5)
	opening.Rules = keys.Cluster.KeptRules()
	now, err := keys.Cluster.Opened(wire.Encode(opening))
	if err != nil {
		t.Fatal(err)
	}
	holds := func(in *identity.Cluster, stream wire.StreamID) bool {
		return batchtest.Bundle(in, keys.Credential(0, identity.Relay), stream, 0).VerifyKept(now)
	}
	if kept, fresh, replayed := holds(keys.Cluster, 1), holds(now, serial+1), holds(keys.Cluster, serial+1); !kept || !fresh || replayed {
		t.Errorf("a kept one holds: %t; a new one: %t; one that is replayed in a new stream: %t", kept, fresh, replayed)
	}
}
