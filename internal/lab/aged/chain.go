package aged

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/tool/member"
)

// chain decides and executes the blocks of a past. All that a folder keeps of them is signed with the members' own keys.
// Their reports are kept nowhere, so those get signatures that cost less.
type chain struct {
	Spec
	genesis  *identity.Cluster
	notaries []*identity.Notary     // of a quorum
	holders  []*identity.Credential // likewise, with every role that the past needs
	ordering *control.State
	machine  *state.Machine
	now      time.Time
	requests uint64
}

// extraBlocks open the stream and the producer, vote, and then wait a minute for a checkpoint.
const extraBlocks = 62

func newChain(spec Spec) (*chain, error) {
	c := &chain{Spec: spec, now: time.Now().Add(-time.Duration(spec.Chapters+extraBlocks) * time.Second)}
	for m := 0; m == 0 || m < c.genesis.Quorum(); m++ {
		broker, err := config.LoadBroker(spec.Cluster.Broker(m))
		if err != nil {
			return nil, err
		}
		c.genesis = broker.Genesis
		holder, err := c.issue(wire.MemberID(m))
		if err != nil {
			return nil, err
		}
		notary := identity.NewNotary(c.genesis.WithScheme(identitytest.CheapScheme{}), holder.Member, broker.Credential.Signer)
		c.notaries, c.holders = append(c.notaries, notary), append(c.holders, holder)
	}
	c.ordering, c.machine = control.New(c.genesis), state.New(c.genesis)
	return c, nil
}

// issue returns a certificate that was valid all through the past.
func (c *chain) issue(m wire.MemberID) (*identity.Credential, error) {
	folder, err := member.Open(c.Cluster.Member(int(m)))
	if err != nil {
		return nil, err
	}
	ca, err := folder.CAAdmin()
	if err != nil {
		return nil, err
	}
	key, signer, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	der, err := identity.Authority{Certificate: []byte(folder.Card.CA), Signer: ca.Signer}.Issue(identity.Peer{
		Name: Topic, Roles: identity.Admin | identity.Producer | identity.Relay, Key: identity.PublicKey(key),
		NotBefore: c.now.Add(-time.Hour).UnixNano(), NotAfter: time.Now().Add(member.DefaultValidity).UnixNano(),
	})
	if err != nil {
		return nil, err
	}
	return identity.NewCredential(c.genesis, m, der, signer)
}

// play gives each store a bundle in every block.
func (c *chain) play(executed func(block)) error {
	author, topic := c.holders[0], wire.TopicID(c.genesis.TopicNamed(Topic).GetId())
	opened, err := c.do(
		c.sign(author, &wire.Request{Op: &wire.Request_OpenStream{OpenStream: &wire.OpenStream{Address: "past.invalid:1", Key: author.Peer.Key[:]}}}),
		c.sign(author, &wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{}}}),
	)
	if err != nil {
		return err
	}
	executed(block{Outcome: opened})
	stream, session := wire.StreamID(statetest.Result(opened, 0).GetStream().GetId()), statetest.Result(opened, 1).GetProducer()
	terms := batch.Terms{Session: wire.SessionID(session.GetSession()), Cursor: session.GetCursor()}
	for range c.Chapters {
		open, _ := c.ordering.Streams().Get(stream)
		bundles := make([]*batch.Bundle, max(c.Stores, 1))
		for i := range bundles {
			event := lane.Fields{Lane: lane.ID{Topic: topic, Number: uint32(terms.Sequence % lanes)}, Value: fmt.Append(nil, terms.Sequence)}
			bundles[i] = batchtest.Bundle(c.genesis, author, stream, open.Next+uint64(i), batchtest.Batch(c.genesis, author, terms, event))
			terms.Sequence++
		}
		o := c.execute(bundles)
		if !o.Checkpoint || len(o.Grown) == 0 || o.Floors.GetChapters() > 0 {
			return fmt.Errorf("block %d of the past made no chapter that stays: retention_age and retention_bytes must keep them all", o.Height)
		}
		executed(block{Outcome: o})
	}
	last, err := c.do(c.vote()...)
	if err != nil {
		return err
	}
	for ; !last.Checkpoint; last = c.execute(nil) {
		executed(block{Outcome: last})
	}
	executed(block{last, c.machine.Snapshot().Encode()})
	return nil
}

func (c *chain) vote() []*identity.Request {
	next := control.Unchanged(c.genesis)
	next.Settings.CheckpointBytes = uint64(c.CheckpointBytes)
	requests := []*identity.Request{c.sign(c.holders[0], &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next}}})}
	for _, admin := range c.holders[1:] {
		requests = append(requests, c.sign(admin, &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: requests[0].ID[:]}}}))
	}
	return requests
}

func (c *chain) sign(author *identity.Credential, body *wire.Request) *identity.Request {
	c.requests++
	body.Nonce, body.Expires = binary.AppendUvarint(nil, c.requests), c.now.UnixNano()+int64(control.Lifetime)
	r, err := author.SignRequest(c.genesis, body)
	if err != nil {
		panic(err) // the key is in memory
	}
	return r
}

func (c *chain) do(requests ...*identity.Request) (*state.Outcome, error) {
	o := c.execute(nil, requests...)
	for i := range requests {
		if refusal := statetest.Result(o, i).GetRefusal(); refusal != nil {
			return nil, fmt.Errorf("a request of the past was refused: %s", refusal.GetReason())
		}
	}
	return o, nil
}

// execute takes bundles that follow each other in one stream.
func (c *chain) execute(bundles []*batch.Bundle, requests ...*identity.Request) *state.Outcome {
	var held []*wire.Holding
	for _, b := range bundles {
		if held == nil {
			held = []*wire.Holding{{Stream: uint64(b.Stream), First: b.Number}}
		}
		held[0].Hashes = append(held[0].Hashes, b.Hash[:]...)
	}
	reports := make([]*control.Report, len(c.notaries))
	for i, notary := range c.notaries {
		reports[i] = control.SignReport(c.genesis, notary, &wire.Report{Clock: c.now.UnixNano(), Steady: c.now.UnixNano(), Height: c.ordering.Height(), Holdings: held})
	}
	next := c.ordering.NewBlock(0, reports, requests)
	c.ordering.Apply(next)
	c.now = c.now.Add(time.Second)
	return c.machine.Execute(next, bundles)
}
