// Package recorded_test replays recorded chains against the hashes that they had when they
// were made, so that nobody changes what a block does without a new version of the rules.
package recorded_test

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// chain is a cluster's first configuration and its blocks. Its file is a gzipped gob.
type chain struct {
	Genesis []byte
	Steps   []step
}

type step struct {
	Block   []byte
	Bundles [][]byte
	Hashes  hashes
}

// hashes holds the start of the hash of each thing that brokers must agree on after a block.
type hashes struct {
	Root, Assignments string
	Snapshot          string // at checkpoints, and every snapshotEvery blocks
	Chapter           string // at checkpoints; it covers the index and the groups' records
	Floor             uint64
}

const snapshotEvery = 7

func short(b []byte) string {
	sum := sha256.Sum256(b)
	return fmt.Sprintf("%x", sum[:6])
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func load(t *testing.T, path string) (c chain) {
	t.Helper()
	if err := gob.NewDecoder(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(path)))))).Decode(&c); err != nil {
		t.Fatal(err)
	}
	return c
}

// replica does with each block what a broker does.
type replica struct {
	genesis  *identity.Cluster
	control  *control.State
	machine  *state.Machine
	draft    *chapter.Draft
	previous proof.Hash // of the last chapter
	restarts bool       // from each snapshot that it takes
}

func newReplica(genesis []byte, restarts bool) *replica {
	config := new(wire.Cluster)
	if err := wire.Decode(genesis, config); err != nil {
		panic(err)
	}
	c := (&identitytest.Keys{Cluster: must(identity.NewCluster(config))}).Cheap().Cluster
	return &replica{genesis: c, control: control.New(c), machine: state.New(c), draft: chapter.NewDraft(nil), restarts: restarts}
}

func (r *replica) run(s step) hashes {
	block := must(control.OpenBlock(r.control.Cluster(), s.Block, nil))
	var bundles []*batch.Bundle
	for _, b := range s.Bundles {
		bundles = append(bundles, must(batch.ParseBundle(b)))
	}
	r.control.Apply(block)
	o := r.machine.Execute(block, bundles)
	r.draft.Add(chapter.Block{Height: o.Height, Time: o.Time, Bundles: o.Bundles, Grown: o.Grown, HeightHashed: o.HeightHashed, Digests: o.Digests, Records: o.Records, Unfinished: o.Unfinished})

	h := hashes{Root: short(wire.Encode(o.Root)), Assignments: short(assignments(o.Workers)), Floor: o.Floor}
	if o.Checkpoint {
		summary, _ := r.draft.Encode(r.previous)
		if h.Chapter = short(summary); !o.Unfinished {
			r.previous, r.draft = chapter.Hash(summary), r.draft.Next()
		}
	}
	if o.Checkpoint || o.Height%snapshotEvery == 0 {
		snapshot := r.machine.Snapshot().Encode()
		h.Snapshot = short(snapshot)
		if r.restarts {
			r.machine, r.control = must(state.Restore(r.genesis, snapshot)), must(state.ControlOf(r.genesis, snapshot))
		}
	}
	return h
}

func assignments(workers group.Workers) (all []byte) {
	for _, w := range slices.SortedFunc(workers.All(), func(a, b *group.Worker) int { return cmp.Compare(a.ID, b.ID) }) {
		all = append(all, wire.Encode(w.Assignment)...)
	}
	return all
}

// replay runs a chain straight through, and again with a restart at every snapshot.
func replay(t *testing.T, path, advice string) {
	c := load(t, path)
	for name, restarts := range map[string]bool{"straight": false, "restarting": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newReplica(c.Genesis, restarts)
			for i, s := range c.Steps {
				if got := r.run(s); got != s.Hashes {
					t.Fatalf("block %d of %d gives\n%+v, and gave\n%+v when it was recorded.\n%s", i+1, len(c.Steps), got, s.Hashes, advice)
				}
			}
		})
	}
}

// Each of these chains was recorded by the release whose newest rules it has. Never record one again.
func TestReleasedRulesExecuteAsTheyWereReleased(t *testing.T) {
	for _, name := range []string{"rules-1", "rules-2", "rules-2-upgrade", "rules-3", "rules-3-upgrade", "rules-4", "rules-4-upgrade", "rules-5", "rules-5-upgrade", "rules-6", "rules-6-upgrade", "rules-7", "rules-7-upgrade"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replay(t, "testdata/"+name+".gob.gz", "Folders written under these rules would no longer open. Make the change only under later rules.")
		})
	}
}
