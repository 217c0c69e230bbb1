package batch_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
)

// sample returns a bundle of so many batches, each of so many events of that size.
func sample(batches, events, size int) (*identity.Cluster, *batch.Bundle) {
	keys := identitytest.New(4, 1)
	var all []*batch.Batch
	for i := range batches {
		fields := slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: 1, Number: 2}, Value: bytes.Repeat([]byte{byte(i)}, size)}}, events)
		terms := batch.Terms{Session: 7, Sequence: uint64(i), Cursor: []byte("row 9")}
		all = append(all, batchtest.Batch(keys.Cluster, keys.Credential(0, identity.Producer), terms, fields...))
	}
	return keys.Cluster, batchtest.Bundle(keys.Cluster, keys.Credential(1, identity.Relay), 3, 4, all...)
}

func TestABundleSaysWhereEachEventLies(t *testing.T) {
	cluster, b := sample(3, 2, 5)
	if !b.Verify(cluster) || b.Stream != 3 || b.Number != 4 || len(b.Batches) != 3 {
		t.Fatalf("bundle %+v", b.Ref)
	}
	for i, one := range b.Batches {
		if one.Sequence != uint64(i) || string(one.Cursor) != "row 9" || !bytes.HasPrefix(b.Bytes[one.At:], one.Bytes) {
			t.Errorf("batch %d has terms %+v at %d", i, one.Terms, one.At)
		}
		for _, item := range one.Events {
			if !bytes.HasPrefix(b.Bytes[item.At:], item.Event) || item.Lane.Number != 2 {
				t.Errorf("batch %d: no such event at %d", i, item.At)
			}
		}
	}
}

func TestNoByteOfABundleCanChange(t *testing.T) {
	cluster, b := sample(2, 2, 5)
	for i := range b.Bytes {
		changed := slices.Clone(b.Bytes)
		changed[i] ^= 1
		if forged, err := batch.ParseBundle(changed); err == nil && forged.Verify(cluster) {
			t.Errorf("byte %d changed unnoticed", i)
		}
	}
}

func TestABatchOfAnotherClusterIsNotSigned(t *testing.T) {
	_, b := sample(1, 1, 5)
	if b.Batches[0].Verify(identitytest.New(4, 2).Cluster) {
		t.Error("the signature holds in another cluster")
	}
}

func FuzzParseBundle(f *testing.F) {
	_, b := sample(2, 2, 5)
	f.Add(b.Bytes)
	_, b = trailed()
	f.Add(b.Bytes)
	f.Fuzz(func(t *testing.T, input []byte) {
		b, err := batch.ParseBundle(input)
		if err != nil {
			return
		}
		for _, one := range b.Batches {
			if alone, err := batch.Parse(one.Bytes); err != nil || alone.Hash != one.Hash {
				t.Errorf("a batch reads differently outside its bundle: %v", err)
			}
		}
		if m, err := batch.ParseManifest(b.Manifest()); err != nil || m.Ref != b.Ref {
			t.Errorf("a bundle reads differently from its manifest: %v", err)
		}
	})
}

func TestAManifestIsItsBundleWithoutTheEvents(t *testing.T) {
	cluster, whole := sample(3, 2, 5)
	m, err := batch.ParseManifest(whole.Manifest())
	if err != nil || m.Whole() || m.Ref != whole.Ref || m.Size() != len(whole.Bytes) || !m.Verify(cluster) {
		t.Fatalf("manifest %+v: %v", m, err)
	}
	for i, one := range whole.Batches {
		got := m.Batches[i]
		if got.At != one.At || got.Size() != len(one.Bytes) || !bytes.Equal(got.Cursor, one.Cursor) {
			t.Errorf("batch %d is %+v", i, got)
		}
		for j, item := range one.Events {
			if e := got.Events[j]; e.At != item.At || e.Lane != item.Lane || e.Leaf != item.Leaf || int(e.Size) != len(item.Event) {
				t.Errorf("event %d of batch %d is %+v", j, i, e)
			}
		}
	}
}

func FuzzParseManifest(f *testing.F) {
	_, b := sample(2, 2, 5)
	f.Add(b.Manifest())
	_, b = trailed()
	f.Add(b.Manifest())
	f.Fuzz(func(t *testing.T, input []byte) {
		if m, err := batch.ParseManifest(input); err == nil && (!bytes.Equal(m.Manifest(), input) || m.Size() > batch.MaxBundleBytes) {
			t.Errorf("the manifest of %d bytes does not encode to itself", m.Size())
		}
	})
}

// BenchmarkOpenBundle is a broker's stateless work on a typical bundle at full load.
func BenchmarkOpenBundle(b *testing.B) {
	cluster, bundle := sample(6, 10, 1000)
	b.SetBytes(int64(len(bundle.Bytes)))
	for b.Loop() {
		if parsed, err := batch.ParseBundle(bundle.Bytes); err != nil || !parsed.Verify(cluster) {
			b.Fatal(err)
		}
	}
}
