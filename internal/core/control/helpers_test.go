package control_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// newChain returns seven brokers whose first block opened stream 1, for member 0.
func newChain(edits ...func(*wire.Cluster)) *controltest.Chain {
	c := controltest.New(identitytest.New(7, 1, edits...).Cheap())
	c.Decide(nil, c.OpenStream(c.Keys.Credential(0, identity.Relay), "relay:1"))
	return c
}

// refs names bundles of stream 1.
func refs(numbers ...uint64) []batch.Ref {
	var list []batch.Ref
	for _, number := range numbers {
		list = append(list, batch.Ref{Stream: 1, Number: number, Hash: proof.Hash{byte(number), 1}})
	}
	return list
}

func do(c *controltest.Chain, r *identity.Request) *wire.Result { return c.Decide(nil, r).Results[0] }

func wantRefusal(t *testing.T, result *wire.Result, want wire.Refusal_Code) {
	t.Helper()
	if result.GetRefusal() == nil || result.Refusal.Code != want {
		t.Fatalf("result is %v, want a refusal %v", result, want)
	}
}

// wantUnwelcome checks that neither a pool nor a block takes a request.
func wantUnwelcome(t *testing.T, c *controltest.Chain, r *identity.Request) {
	t.Helper()
	pooled, checked := poolOf(c.Reports()...).AddRequest(c.State, r), c.State.Check(c.Block(c.Reports(), r))
	if !errors.Is(pooled, control.ErrUnwelcome) || !errors.Is(checked, control.ErrUnwelcome) {
		t.Fatalf("a pool says %v, and a block %v", pooled, checked)
	}
}

func wantBundles(t rapid.TB, got, want []batch.Ref) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("bundles are %v, want %v", got, want)
	}
}

// restart replaces the chain's state by one restored from its encoded snapshot.
func restart(t rapid.TB, c *controltest.Chain) {
	t.Helper()
	snapshot := new(wire.ControlSnapshot)
	err := wire.Decode(wire.Encode(c.State.Snapshot()), snapshot)
	if err == nil {
		c.State, err = control.Restore(c.Keys.Cluster, snapshot)
	}
	if err != nil {
		t.Fatal(err)
	}
}
