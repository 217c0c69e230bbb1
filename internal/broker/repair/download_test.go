package repair

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// FuzzAnswers checks that no download takes anything but what it asked for.
func FuzzAnswers(f *testing.F) {
	keys := identitytest.New(4, 1).Cheap()
	bundle := datadirtest.NewScript(keys, 3, 5, 10).Blocks[2].Bundles[0]
	f.Add(wire.Encode(&wire.RepairAnswer{Sizes: []uint32{uint32(len(bundle.Bytes))}}), bundle.Bytes)
	f.Add([]byte{}, wire.Encode(&wire.CheckpointContent{Summary: wire.Encode(&wire.ChapterSummary{Height: 1})}))
	f.Fuzz(func(t *testing.T, head, body []byte) {
		a := answer{head: &wire.RepairAnswer{}, body: body}
		if wire.Decode(head, a.head) != nil {
			return
		}
		bundles := &bundlesDownload{cluster: keys.Cluster, wanted: []payloads.Name{{Ref: bundle.Ref}}}
		if bundles.take(a) == complete && string(bundles.got[0].Bytes) != string(bundle.Bytes) {
			t.Error("another bundle was taken")
		}
		for _, d := range []download{&summaryDownload{}, &checkpointDownload{offer: control.Offer{Size: uint64(len(body))}}} {
			if d.take(a) == complete {
				t.Errorf("%T took bytes with another hash", d)
			}
		}
		p := &poll{cluster: keys.Cluster}
		if p.add(&peer{}, a.head.Offer); len(p.claims) > 0 {
			t.Error("an unsigned offer counted")
		}
	})
}

func TestACandidateIsNoWitnessOfAnUnsealedExtract(t *testing.T) {
	keys := identitytest.New(4, 1)
	config := keys.Cluster.Unchanged()
	admitErr := identity.Admit(config, keys.Member(4))
	roster, err := identity.RosterOf(config)
	if err := errors.Join(admitErr, err); err != nil {
		t.Fatal(err)
	}
	candidate, _ := roster.Candidate()
	d := &extractDownload{roster: roster, summary: &chapter.Summary{}}
	d.summary.Unsealed, d.summary.Hash[0] = true, 1
	if d.believes(0) || d.believes(candidate) {
		t.Error("one liar and a candidate are believed")
	}
	if !d.believes(1) {
		t.Error("two voters are not believed")
	}
}
