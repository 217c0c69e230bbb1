package control_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func rejoin(c *controltest.Chain, broker wire.MemberID) *identity.Request {
	return c.Sign(c.Keys.Credential(broker, identity.Broker), &wire.Request{Op: &wire.Request_Rejoin{Rejoin: &wire.Rejoin{}}})
}

// endings are the ways in which the reports that broker 4 has made so far stop counting.
var endings = map[string]func(*controltest.Chain){
	"a rejoin": func(c *controltest.Chain) { c.Decide(nil, rejoin(c, 4)) },
	"age": func(c *controltest.Chain) {
		for range control.ReportLife {
			c.Decide(nil)
		}
	},
}

func TestAReportDoesNotOutliveItsSignersDisk(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			c := newChain()
			stale := c.Report(4, refs(0)...)
			end(c)
			restart(t, c)
			reports := slices.Concat(c.Reports(refs(0)...)[:4], []*control.Report{stale, c.Report(5)})
			if c.State.Check(c.Block(reports)) == nil {
				t.Error("a block with the stale report is valid")
			}
			pool := poolOf(reports...)
			if pool.AddEvidence(1, reports, nil); pool.Due(c.State) != nil || pool.Build(c.State, 0) != nil {
				t.Error("the stale report calls for a block")
			}
			pool.AddReport(c.Report(4, refs(0)...))
			wantBundles(t, lead(t, c, pool).Bundles, refs(0))
		})
	}
}

func TestALeaderOwesWhatTheReportsThatStillCountProve(t *testing.T) {
	c := newChain()
	needed := poolOf(c.Reports(refs(0)...)...).Due(c.State)
	spare := poolOf(append(c.Reports(refs(0)...), c.Report(5, refs(0)...))...).Due(c.State)
	pool := poolOf(append(c.Reports(), c.Report(5))...)
	if err := pool.AddRequest(c.State, c.Ping(c.Keys.Credential(0, identity.Reader))); err != nil {
		t.Fatal(err)
	}
	request := pool.Due(c.State)
	c.Decide(nil, rejoin(c, 4))
	if !needed.Met(c.State) {
		t.Error("the leader owes a bundle that no valid block can order")
	}
	if spare.Met(c.State) || request.Met(c.State) {
		t.Error("one broker's rejoin let the leader off what five others prove")
	}
}

func TestNothingInABlockCanBePaddedForFree(t *testing.T) {
	c := newChain()
	junk := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 100))
	plain := c.Block(c.Reports(refs(0)...), c.Ping(c.Keys.Credential(0, identity.Reader)))
	edited := func(edit func(*wire.Block)) []byte {
		body := new(wire.Block)
		if err := proto.Unmarshal(plain.Bytes, body); err != nil {
			t.Fatal(err)
		}
		edit(body)
		encoded, err := proto.Marshal(body)
		if err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	adding := func(reports ...*wire.Signed) []byte {
		return edited(func(b *wire.Block) { b.Reports = append(b.Reports, reports...) })
	}
	liars := func(body []byte) *wire.Signed {
		signature, err := c.Keys.Cluster.Sign(c.Keys.Key("broker-6"), control.DomainReport, body)
		if err != nil {
			t.Fatal(err)
		}
		return &wire.Signed{Broker: 6, Body: body, Signature: signature}
	}
	var several []*wire.Signed
	for number := range uint64(5) {
		several = append(several, c.Report(6, refs(number)...).Signed)
	}
	var false256 []batch.Ref
	for number := range uint64(control.Window) {
		false256 = append(false256, batch.Ref{Stream: 9, Number: number})
	}
	honest := c.Report(6)
	with := func(edit func(*wire.Report)) []byte {
		body := proto.CloneOf(honest.Body)
		edit(body)
		return adding(liars(wire.Encode(body)))
	}
	valid := func(encoded []byte) bool {
		b, err := control.OpenBlock(c.Keys.Cluster, encoded, nil)
		return err == nil && c.State.Check(b) == nil
	}
	if !valid(adding(liars(honest.Signed.Body))) || !valid(adding(several[:4]...)) {
		t.Fatal("a block with no padding is invalid")
	}
	for name, encoded := range map[string][]byte{
		"an unknown field":       slices.Concat(plain.Bytes, junk),
		"a repeated field":       slices.Concat(plain.Bytes[:2], plain.Bytes),
		"a long varint":          slices.Concat([]byte{plain.Bytes[0], plain.Bytes[1] | 0x80, 0}, plain.Bytes[2:]),
		"junk beside a report":   edited(func(b *wire.Block) { b.Reports[0].ProtoReflect().SetUnknown(junk) }),
		"junk beside a request":  edited(func(b *wire.Block) { b.Requests[0].ProtoReflect().SetUnknown(junk) }),
		"junk in a report":       adding(liars(slices.Concat(honest.Signed.Body, junk))),
		"a report's body twice":  adding(liars(bytes.Repeat(honest.Signed.Body, 2))),
		"a long root":            with(func(r *wire.Report) { r.Root = junk }),
		"a long checkpoint hash": with(func(r *wire.Report) { r.CheckpointHash = junk }),
		"a long confirmation": with(func(r *wire.Report) {
			r.Confirmation = c.Keys.Notary(6).Sign(control.DomainConfirmation, &wire.Approve{Proposal: junk})
		}),
		"one report twice":           adding(honest.Signed, honest.Signed),
		"five reports of one broker": adding(several...),
		"a large, needless report":   adding(c.Report(6, false256...).Signed),
	} {
		if valid(encoded) {
			t.Errorf("a block with %s is valid", name)
		}
	}
}
