package costly_test

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// BenchmarkFrame times what is done off the loop for the dearest frames that carry no bundle.
func BenchmarkFrame(b *testing.B) {
	h := newHostile()
	commit, revoke := h.Sign(h.client, h.Requests()["commit"]()).Signed, h.Sign(h.client, h.Requests()["revoke"]()).Signed
	var commits []*identity.Request
	for range 128 * h.Cluster.Roster().Size() {
		commits = append(commits, h.Sign(h.client, h.Requests()["commit"]()))
	}
	block := h.Block(h.Reports(), commits...).Bytes
	const linkSize = delivery.OriginSize + proof.Size
	accusation := &wire.Evidence{Broker: 6, Lie: &wire.Evidence_Head{Head: &wire.FalseHead{Accused: &wire.HeadClaim{
		Chain: make([]byte, proof.Size), Links: make([]byte, (evidence.MaxSize/linkSize-10)*linkSize),
		Root: h.Notary.Sign(identity.DomainRoot, &wire.Root{Tree: make([]byte, proof.Size)}),
	}}}}
	entries := slices.Repeat(wire.Encode(&wire.PresenceUpdate{Assignment: &wire.Assignment{Grants: []*wire.Grant{{}}}}), 60_000)
	for _, c := range []struct {
		name string
		size int
		open func() error
	}{
		{"commit", len(wire.Encode(commit)), func() error { _, err := h.Cluster.OpenRequest(commit); return err }},
		{"revoke", len(wire.Encode(revoke)), func() error { _, err := h.Cluster.OpenRequest(revoke); return err }},
		{"block", len(block), func() error { _, err := control.OpenBlock(h.Cluster, block, nil); return err }},
		{"accusation", len(wire.Encode(accusation)), func() error { _, _ = evidence.Verify(h.Cluster, accusation); return nil }},
		{"empty-entries", len(entries), func() error { return wire.DecodeAtMost(1<<17, entries, new(wire.PresenceUpdate)) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := c.open(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(c.size)/1024, "KiB")
		})
	}
}
