package identity

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainVote is the signature domain of every vote.
const DomainVote Domain = "tallylog/vote/1"

// followEra takes only a higher serial, so that nobody can lead c back to an era that is dead.
func (c *Cluster) followEra(certificate *wire.EraCertificate) (*Cluster, error) {
	era, err := c.readOpening(certificate.GetOpening())
	if err != nil || era.Serial <= c.era.Serial {
		return c, err
	}
	if _, err := c.In(era.agreement()).accepted(certificate.Accepts, era.ID); err != nil {
		return nil, err
	}
	config, err := c.WithContacts(era.Terms)
	if err != nil {
		return nil, err
	}
	next, err := c.WithBeacon(nil).In(era).with(config)
	if err == nil {
		next.provisional = true
	}
	return next, err
}

// agreement returns what the votes that opened an era are signed under.
func (e *Era) agreement() *Era {
	if e.Upgrade {
		return e.Parent
	}
	plan, _ := proof.ToHash(e.Terms.Plan) // nobody signs under the zero hash
	return &Era{ID: plan}
}

// accepted returns the vote by which a quorum accepted a block in one round. Fewer may have accepted one that was abandoned.
func (c *Cluster) accepted(accepts []*wire.Signed, id proof.Hash) (*wire.Vote, error) {
	if len(accepts) > MaxSeats { // a recovery may bring back voters that c has seen leave
		return nil, errors.New("more votes than brokers")
	}
	voters := map[string]map[uint32]bool{} // by the vote's bytes
	for _, signed := range accepts {
		var vote wire.Vote
		if c.Open(DomainVote, signed, &vote) != nil || vote.Kind != wire.Vote_ACCEPT || !bytes.Equal(vote.Block, id[:]) {
			continue
		}
		body := string(signed.Body)
		if voters[body] == nil {
			voters[body] = map[uint32]bool{}
		}
		if voters[body][signed.Broker] = true; len(voters[body]) == c.Quorum() {
			return &vote, nil
		}
	}
	return nil, fmt.Errorf("it is not signed by %d of the brokers whose keys are known", c.Quorum())
}

// A quorum opens an era. But whoever has seen a change of keys or voters that the recovery gave up counts only some of their
// votes. So every voter that enters the era endorses its certificate with the same vote, and brokers keep them all.

// LastRecovery returns the certificate of the chain's last, or nil.
func (ch *Chain) LastRecovery() *wire.Link {
	if at := ch.lastRecovery(); at != nil {
		return at.link
	}
	return nil
}

func (ch *Chain) lastRecovery() *Chain {
	for ch != nil && (ch.link.GetEra() == nil || ch.cluster.era.Upgrade) {
		ch = ch.before
	}
	return ch
}

// Endorse adds a broker's vote to the certificate of the last recovery, if that opened the era which the broker has entered.
func (t *Trust) Endorse(entered *Era, broker *Notary) {
	at := t.Chain().lastRecovery()
	if at == nil || at.cluster.era.ID != entered.ID {
		return
	}
	era := at.cluster.era
	if vote, err := at.before.cluster.In(era.agreement()).accepted(at.link.GetEra().Accepts, era.ID); err == nil {
		t.TakeEndorsements(&wire.EraCertificate{Opening: era.Opening, Accepts: []*wire.Signed{broker.In(era.agreement()).Sign(DomainVote, vote)}})
	}
}

// TakeEndorsements adds the votes in an untrusted copy of the last recovery's certificate, and ignores any other.
func (t *Trust) TakeEndorsements(copied *wire.EraCertificate) {
	t.following.Lock()
	defer t.following.Unlock()
	at := t.Chain().lastRecovery()
	if at == nil || !bytes.Equal(copied.GetOpening(), at.cluster.era.Opening) || len(copied.Accepts) > MaxSeats {
		return
	}
	era, held := at.cluster.era, at.link.GetEra().Accepts
	fresh := slices.DeleteFunc(slices.Clone(copied.Accepts), func(s *wire.Signed) bool {
		return slices.ContainsFunc(held, func(other *wire.Signed) bool { return proto.Equal(s, other) })
	})
	if len(fresh) == 0 {
		return
	}
	keys := at.before.cluster.In(era.agreement())
	vote, _ := keys.accepted(held, era.ID) // as when the chain took it
	body, added := wire.Encode(vote), false
	// What is held may be padded with junk, or have votes that only other keys can check.
	var bySeat [MaxSeats]*wire.Signed
	var sound [MaxSeats]bool
	for i, s := range slices.Concat(held, fresh) {
		switch seat := s.GetBroker(); {
		case seat >= MaxSeats || sound[seat] || !bytes.Equal(s.GetBody(), body):
		case keys.Open(DomainVote, s, new(wire.Vote)) == nil:
			bySeat[seat], sound[seat], added = s, true, i >= len(held)
		case i < len(held):
			bySeat[seat] = s
		}
	}
	if added {
		fuller := &wire.EraCertificate{Opening: era.Opening, Accepts: slices.DeleteFunc(bySeat[:], func(s *wire.Signed) bool { return s == nil })}
		t.chain.Store(t.Chain().replacing(at, &wire.Link{Kind: &wire.Link_Era{Era: fuller}}))
	}
}

// replacing returns the chain with another proof of one of its steps.
func (ch *Chain) replacing(at *Chain, link *wire.Link) *Chain {
	if ch == at {
		return &Chain{ch.cluster, link, ch.before}
	}
	return &Chain{ch.cluster, ch.link, ch.before.replacing(at, link)}
}
