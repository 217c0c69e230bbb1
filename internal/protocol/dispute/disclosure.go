package dispute

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const domainDisclosure identity.Domain = "tallylog/disclosure/1"

// Disclose puts an event's key in its proof, under the signature of the reader that found it.
func Disclose(c *identity.Cluster, reader *identity.Credential, p *wire.EventProof, e *Event, key private.EventKey) error {
	reader = reader.Current()
	signature, err := c.Sign(reader.Signer, domainDisclosure, e.disclosed(reader.Member, key[:]))
	p.EventKey, p.Disclosure = key[:], &wire.Disclosure{Member: uint32(reader.Member), Certificate: reader.Certificate, Signature: signature}
	return err
}

// disclosed names the writer too, since a copy of the event by another opens for nobody.
func (e *Event) disclosed(reader wire.MemberID, key []byte) []byte {
	digest := e.Event.Digest()
	return fmt.Appendf(slices.Concat(digest[:], key), "%d %d %d", reader, e.Origin.Member, e.Origin.Producer)
}

// open fills in the contents. Nobody but a reader can tell whether a key follows from the event's
// envelope, and a writer knows keys that do not. So it takes another member's word to show more than a claim.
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
	if p.Disclosure == nil {
		return nil
	}
	signer, err := c.Authenticate(wire.MemberID(p.Disclosure.Member), p.Disclosure.Certificate)
	if err == nil && !c.Verify(signer.Key, domainDisclosure, e.disclosed(signer.Member, p.EventKey), p.Disclosure.Signature) {
		err = identity.ErrSignature
	}
	if err != nil {
		return fmt.Errorf("the disclosure of its key: %w", err)
	}
	e.Discloser = c.Member(signer.Member).GetName()
	// A cluster file knows only the topics of its time, and a recovery may have given their ids to others.
	topic := c.Topic(e.Lane.Topic)
	name := cmp.Or(e.Facts.GetTopicName(), topic.GetName())
	reads := topic == nil || topic.GetName() != name || c.MayRead(signer.Member, e.Lane.Topic)
	entitled := signer.Roles.Has(identity.Reader) && signer.Denial(identity.KindTopic, name) == nil
	if reads && entitled && signer.Member != e.Origin.Member && !c.Revoked(signer) {
		e.Plain, e.Claimed = e.Claimed, nil
	}
	return nil
}
