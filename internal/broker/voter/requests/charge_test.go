package requests_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

func TestACallIsChargedForAllItsBytesEvenIfItIsRefused(t *testing.T) {
	large := wire.Encode(&wire.FrontCall{Call: &wire.FrontCall_Submit{Submit: &wire.SignedRequest{Body: make([]byte, 500<<10)}}})
	for name, head := range map[string][]byte{
		"forged": large,
		// The last of a message's alternatives counts.
		"padded": slices.Concat(large, wire.Encode(&wire.FrontCall{Call: &wire.FrontCall_Status{Status: 1}})),
	} {
		r := newRig()
		for range 20 {
			link := r.raw(r.keys.Credential(6, identity.Admin), new(int))
			loop.Every(r.brokers[6].Loop, 20*time.Millisecond, func() {
				if conn := link.Conn(); conn != nil && conn.Queued() == 0 {
					conn.Send(head)
				}
			})
		}
		spent := r.brokers[0].Usage.With(simhost.Party{Channel: channel.Request.Name, Member: 6, Calls: true})
		r.RunFor(time.Second)
		before := spent.Read
		r.RunFor(2 * time.Second)
		if read := (spent.Read - before) >> 20; read < 16 || read > 48 {
			t.Errorf("%d MiB of %s calls were read in 2 s", read, name)
		}
	}
}

// A client hands its evidence in on every new connection, so it could never keep one.
func TestTheLargestEvidenceFitsInACall(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	head := &wire.FalseHead{Accused: &wire.HeadClaim{Links: make([]byte, evidence.MaxSize-1<<10)}}
	for range identity.MaxSeats/3 + 1 {
		signed := &wire.Signed{Broker: 1, Body: []byte{1}, Signature: []byte{1}}
		head.Witnesses = append(head.Witnesses, &wire.HeadClaim{
			Chain: []byte{1}, Links: []byte{1}, Path: &wire.Path{Turns: 1, Siblings: []byte{1}}, Root: signed, OnDemand: true,
		})
	}
	c.Accuse(6, &wire.Evidence{Broker: 6, Lie: &wire.Evidence_Head{Head: head}})
	if r.submit(c); r.accusations != len(r.brokers) || len(r.submitted) != 1 {
		t.Errorf("%d accusations and %d requests arrived", r.accusations, len(r.submitted))
	}
}

func TestACallOfCountlessEmptyEntriesEndsItsConnection(t *testing.T) {
	r, closed := newRig(), 0
	head := &wire.FalseHead{Witnesses: slices.Repeat([]*wire.HeadClaim{{}}, 10_000)}
	call := &wire.FrontCall{Call: &wire.FrontCall_Accuse{Accuse: &wire.Evidence{Lie: &wire.Evidence_Head{Head: head}}}}
	r.raw(r.keys.Credential(6, identity.Admin), &closed).Conn().Send(wire.Encode(call))
	if r.RunFor(100 * time.Millisecond); closed != 1 || r.accusations != 0 {
		t.Errorf("%d connections closed, and %d accusations arrived", closed, r.accusations)
	}
}
