package batch_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var threeEvents = []lane.Fields{{Lane: lane.ID{Topic: 1, Number: 2}}, {Lane: lane.ID{Topic: 1, Number: 2}}, {Lane: lane.ID{Topic: 2}, Value: []byte("x")}}

func fullTrailer() *batch.Trailer {
	return &batch.Trailer{
		Writer: 1 << 60, Epoch: 3, Commit: []byte("a commit"), Dictionary: 3,
		Runs: []batch.Run{
			{Lane: threeEvents[0].Lane, Events: 2, First: batch.Sequences - 1, Note: batch.Note{1, 7: 8}},
			{Lane: threeEvents[2].Lane, Events: 1, Replaces: batch.StampOf(2, 9)},
		},
	}
}

// trailed returns a bundle whose middle batch has a trailer.
func trailed() (*identity.Cluster, *batch.Bundle) {
	keys := identitytest.New(4, 1)
	producer := keys.Credential(0, identity.Producer)
	plain := batchtest.Batch(keys.Cluster, producer, batch.Terms{}, threeEvents...)
	b := batchtest.Batch(keys.Cluster, producer, batch.Terms{Cursor: []byte("row 9"), Trailer: fullTrailer()}, threeEvents...)
	return keys.Cluster, batchtest.Bundle(keys.Cluster, keys.Credential(1, identity.Relay), 3, 4, plain, b, plain)
}

func TestEveryFormOfABatchHasItsTrailer(t *testing.T) {
	cluster, whole := trailed()
	b := &whole.Batches[1]
	manifest, err := batch.ParseManifest(whole.Manifest())
	if err != nil || manifest.Ref != whole.Ref || manifest.Size() != whole.Size() || manifest.Batches[2].Trailer != nil {
		t.Fatalf("manifest %+v: %v", manifest, err)
	}
	encoded := b.AppendPruned(nil, 2, func(_, _ int) {})
	pruned, err := batch.ParsePruned(encoded)
	if err != nil || len(encoded) != b.PrunedSize(1, int(b.Events[2].Size)) {
		t.Fatalf("pruned to %d bytes: %v", len(encoded), err)
	}
	for name, form := range map[string]*batch.Batch{"whole": b, "manifest": &manifest.Batches[1], "pruned": pruned} {
		if !reflect.DeepEqual(form.Trailer, fullTrailer()) || string(form.Cursor) != "row 9" || !form.Verify(cluster) {
			t.Errorf("%s: %+v with %+v", name, form.Terms, form.Trailer)
		}
	}
}

func TestNoByteOfATrailerCanChange(t *testing.T) {
	cluster, whole := trailed()
	signed := whole.Batches[1].Bytes
	for i := range len(signed) * 8 {
		changed := slices.Clone(signed)
		changed[i/8] ^= 1 << (i % 8)
		if forged, err := batch.Parse(changed); err == nil && forged.Hash == whole.Batches[1].Hash && forged.Verify(cluster) {
			t.Errorf("bit %d changed unnoticed", i)
		}
	}
}

func TestOnlyTheFifthRulesKnowATrailer(t *testing.T) {
	fifth, whole := trailed()
	fourth := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) }).Cluster
	if b := &whole.Batches[1]; b.KnownUnder(fourth) || !b.KnownUnder(fifth) || !whole.Batches[0].KnownUnder(fourth) {
		t.Error("a trailer must be known from the fifth rules on, and only from then")
	}
}

func TestRunsMustDivideTheEvents(t *testing.T) {
	for name, runs := range map[string][]batch.Run{
		"too few": {{Events: 2}}, "too many": {{Events: 2}, {Events: 2}}, "an empty one": {{Events: 3}, {}},
		"a sum that wraps": {{Events: 1<<32 - 1}, {Events: 4}}, "a sequence past the last": {{Events: 3, First: batch.Sequences}},
	} {
		if _, err := batch.ParseTrailer((&batch.Trailer{Runs: runs}).Append(nil), 3); !errors.Is(err, batch.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for runs, sound := range map[int]bool{batch.MaxRuns: true, batch.MaxRuns + 1: false} {
		trailer := &batch.Trailer{Runs: slices.Repeat([]batch.Run{{Events: 1}}, runs)}
		if _, err := batch.ParseTrailer(trailer.Append(nil), runs); (err == nil) != sound {
			t.Errorf("%d runs: %v", runs, err)
		}
	}
}

func TestAnEventIsPackedOnlyWhereTheTrailerSaysSo(t *testing.T) {
	keys := identitytest.New(4, 1)
	for _, trailer := range []*batch.Trailer{nil, {}, {Dictionary: 1}} {
		b := batchtest.Batch(keys.Cluster, keys.Credential(0, identity.Producer), batch.Terms{Trailer: trailer}, threeEvents...)
		b.Bytes[b.Events[1].At+3] |= 0x80
		packed, err := batch.Parse(b.Bytes)
		if allowed := trailer != nil && trailer.Dictionary > 0; (err == nil) != allowed {
			t.Errorf("with trailer %+v: %v", trailer, err)
		} else if allowed && (packed.Events[0].Event.Packed() || !packed.Events[1].Event.Packed() || packed.Hash == b.Hash) {
			t.Error("the mark must be on one event, and under its hash")
		}
	}
}

func FuzzParseTrailer(f *testing.F) {
	f.Add(fullTrailer().Append(nil), 3)
	f.Add((&batch.Trailer{Dated: true, Newest: 9}).Append(nil), 3)
	f.Fuzz(func(t *testing.T, input []byte, events int) {
		if trailer, err := batch.ParseTrailer(input, events); err == nil && !bytes.Equal(trailer.Append(nil), input) {
			t.Errorf("%+v does not encode to itself", trailer)
		}
	})
}

func FuzzParsePruned(f *testing.F) {
	_, whole := trailed()
	f.Add(whole.Batches[1].AppendPruned(nil, 2, func(_, _ int) {}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if b, err := batch.ParsePruned(input); err == nil && !bytes.HasSuffix(input, append(b.Trailer.Append(nil), b.Cursor...)) {
			t.Errorf("the batch does not end with %+v and its cursor", b.Trailer)
		}
	})
}

func TestABatchCannotHideATimestampAfterItsDate(t *testing.T) {
	keys := identitytest.New(4, 1)
	producer, sixth := keys.Credential(0, identity.Producer), identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.SixthRules) })
	seal := func(trailer *batch.Trailer, date bool) (*batch.Batch, error) {
		b := batch.NewBuilder(0)
		for _, stamp := range []int64{5, 9, 7} {
			b.Add(&lane.Fields{Lane: lane.ID{Topic: 1}, Timestamp: stamp})
		}
		if date {
			b.Date()
		}
		return b.Seal(keys.Cluster, producer.Signer, batch.Terms{Key: producer.Peer.Key, Trailer: trailer})
	}
	if b, err := seal(nil, true); err != nil || !b.Dated() || b.Trailer.Newest != 9 || !b.KnownUnder(keys.Cluster) || b.KnownUnder(sixth.Cluster) {
		t.Errorf("a dated batch is %+v: %v", b, err)
	}
	if _, err := seal(&batch.Trailer{Dated: true, Newest: 8}, false); !errors.Is(err, batch.ErrMalformed) {
		t.Errorf("with too early a date: %v", err)
	}
}
