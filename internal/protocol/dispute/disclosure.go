package dispute

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const domainDisclosure identity.Domain = "tallylog/disclosure/1"

// Disclose puts an event's key in its proof, with the signature of a reader that found it. That takes the place of any from its member.
func Disclose(c *identity.Cluster, reader *identity.Credential, p *wire.EventProof, e *Event, key private.EventKey) error {
	c, err := c.Opened(p.Opening)
	if err != nil {
		return err
	}
	reader = reader.Current()
	signature, err := c.Sign(reader.Signer, domainDisclosure, e.disclosed(reader.Member, key[:]))
	own := &wire.Disclosure{Member: uint32(reader.Member), Certificate: reader.Certificate, Signature: signature}
	p.EventKey, p.Disclosures = key[:], append(slices.DeleteFunc(p.Disclosures, func(d *wire.Disclosure) bool { return d.Member == own.Member }), own)
	return err
}

// disclosed names the writer too, since a copy of the event by another opens for nobody.
func (e *Event) disclosed(reader wire.MemberID, key []byte) []byte {
	digest := e.Event.Digest()
	return fmt.Appendf(slices.Concat(digest[:], key), "%d %d %d", reader, e.Origin.Member, e.Origin.Producer)
}

// ReadersQuery asks for whom an encrypted event is.
func (e *Event) ReadersQuery() *wire.Query {
	event := &wire.EventQuery{Topic: uint32(e.Lane.Topic), Lane: e.Lane.Number, Offset: e.Offset}
	return &wire.Query{Attest: true, Question: &wire.Query_Readership{Readership: &wire.ReadershipQuery{Event: event, Version: uint64(private.Version(e.Event))}}}
}

// open fills in the contents. Nobody but a reader can tell whether a key follows from the event's
// envelope, and a writer knows keys that do not. So it takes other members' word to show more than a claim.
func (e *Event) open(c *identity.Cluster, p *wire.EventProof) error {
	if len(p.EventKey) == 0 {
		if !private.Encrypted(e.Event) {
			e.Plain = e.Event
		}
		return nil
	}
	if len(p.EventKey) == len(private.EventKey{}) {
		e.Claimed, _ = private.Disclose(e.Event, private.EventKey(p.EventKey))
	}
	if e.Claimed == nil {
		return errors.New("its key does not open the event")
	}
	readers, err := e.readersIn(p.Readers)
	if err != nil {
		return err
	}
	var witnesses []wire.MemberID
	for _, d := range p.Disclosures {
		signer, err := c.Authenticate(wire.MemberID(d.Member), d.Certificate)
		if err == nil && !c.Verify(signer.Key, domainDisclosure, e.disclosed(signer.Member, p.EventKey), d.Signature) {
			err = identity.ErrSignature
		}
		if err != nil {
			return fmt.Errorf("the disclosure of its key: %w", err)
		}
		name := c.Member(signer.Member).GetName()
		if slices.Contains(e.Disclosers, name) {
			return errors.New("a member has disclosed its key twice")
		}
		if e.Disclosers = append(e.Disclosers, name); e.witnessed(c, signer, readers) {
			witnesses = append(witnesses, signer.Member)
		}
	}
	if len(witnesses) > 0 && (c.Rules() < identity.SixthRules || believed(c, append(witnesses, e.Origin.Member), readers)) {
		e.Plain, e.Claimed = e.Claimed, nil
	}
	return nil
}

// believed reports whether one of the members that stand behind a key is honest, or no reader is left to contradict them.
func believed(c *identity.Cluster, members, readers []wire.MemberID) bool {
	unheard := func(reader wire.MemberID) bool { return !slices.Contains(members, reader) }
	return quorum.Count(members, c.Votes) >= c.Witnesses() || len(readers) > 0 && !slices.ContainsFunc(readers, unheard)
}

// readersIn returns those that an attested page names, or nil if the proof has none.
func (e *Event) readersIn(page *wire.Attested) (readers []wire.MemberID, _ error) {
	if page == nil {
		return nil, nil
	}
	for member, key := range page.Answer.GetReadership().GetKeys() {
		if len(key) > 0 {
			readers = append(readers, wire.MemberID(member))
		}
	}
	if q := page.Query.GetReadership(); len(readers) == 0 || wire.TopicID(q.GetEvent().GetTopic()) != e.Lane.Topic || q.GetVersion() != uint64(private.Version(e.Event)) {
		return nil, errors.New("its readers are not those of the event")
	}
	return readers, nil
}

// witnessed reports whether a signer, other than the writer, can have opened the event.
func (e *Event) witnessed(c *identity.Cluster, signer identity.Peer, readers []wire.MemberID) bool {
	topic := c.Topic(e.Lane.Topic)
	name := cmp.Or(e.Facts.GetTopicName(), topic.GetName())
	switch {
	case !signer.Roles.Has(identity.Reader), signer.Denial(identity.KindTopic, name) != nil,
		signer.Member == e.Origin.Member, c.Revoked(signer), c.Member(signer.Member).GetBanned():
		return false
	case readers != nil:
		return slices.Contains(readers, signer.Member)
	case topic != nil && topic.Name == name: // a recovery may have given the id to another
		return c.MayRead(signer.Member, e.Lane.Topic)
	}
	// Only a proof from before the sixth rules may lack its readers.
	return c.Rules() < identity.SixthRules || uint64(private.Version(e.Event)) < c.Version()
}
