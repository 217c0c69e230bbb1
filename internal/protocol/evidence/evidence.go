// Package evidence checks and keeps signed proof that a broker lied. Checking needs
// only the cluster's configuration, and no f members can make it accuse an honest broker.
package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// MaxSize bounds encoded evidence.
const MaxSize = 768 << 10

const linkSize = delivery.OriginSize + proof.Size

var (
	errOtherSigner = errors.New("the false statement is not the accused broker's")
	errMixedEra    = errors.New("an earlier release recovered this cluster, so each statement from before its upgrade may have been true in its time")
)

// AppendLink adds an event to the links of a wire.HeadClaim.
func AppendLink(links []byte, origin lane.Origin, digest *proof.Hash) []byte {
	leaf := lane.Leaf(digest)
	return append(delivery.AppendOrigin(links, origin), leaf[:]...)
}

// OfVotes is evidence against the signer of two votes that contradict each other.
func OfVotes(era *identity.Era, first, second *wire.Signed) *wire.Evidence {
	return &wire.Evidence{Broker: first.GetBroker(), Opening: era.Opening, Lie: &wire.Evidence_Votes{Votes: &wire.TwoVotes{First: first, Second: second}}}
}

// Verify checks untrusted evidence, and says what the broker that it names did. An era has one
// block at a height, so a lie stays one whatever has become of the era.
func Verify(c *identity.Cluster, e *wire.Evidence) (lie string, err error) {
	if proto.Size(e) > MaxSize {
		return "", fmt.Errorf("evidence may have %d bytes at most", MaxSize)
	}
	if slices.ContainsFunc(roots(e), func(s *wire.Signed) bool { return delivery.RecoveryOf(s) != 0 }) {
		return "", errMixedEra
	}
	if c, err = c.Opened(e.GetOpening()); err != nil {
		return "", err
	}
	switch l := e.GetLie().(type) {
	case *wire.Evidence_Votes:
		if l.Votes.GetFirst().GetBroker() != e.Broker {
			return "", errOtherSigner
		}
		return "voted two ways in one round", agree.Contradiction(c, l.Votes.GetFirst(), l.Votes.GetSecond())
	case *wire.Evidence_Root:
		height, err := verifyRoot(c, e.Broker, l.Root)
		return fmt.Sprintf("signed a false root for block %d", height), err
	case *wire.Evidence_Head:
		return fmt.Sprintf("signed a false history of lane %d of topic %d, before offset %d",
			l.Head.GetLane(), l.Head.GetTopic(), l.Head.GetOffset()), verifyHead(c, e.Broker, l.Head)
	}
	return "", errors.New("evidence of no known kind")
}

// roots lists the signed roots in evidence. Votes have none, since no term is used again.
func roots(e *wire.Evidence) (all []*wire.Signed) {
	if lie := e.GetRoot(); lie != nil {
		return append([]*wire.Signed{lie.GetAccused()}, lie.GetWitnesses()...)
	}
	if lie := e.GetHead(); lie != nil {
		for _, claim := range append([]*wire.HeadClaim{lie.GetAccused()}, lie.GetWitnesses()...) {
			all = append(all, claim.GetRoot())
		}
	}
	return all
}

// Stands refuses roots of a first era that earlier releases recovered, since it has several blocks at a height.
// The reader knows that from doubts, or from the cut of that era.
func Stands(e *wire.Evidence, known *identity.Cluster, doubts control.Recoveries) error {
	mixed := len(doubts) > 0
	for era := known.Era(); era.Parent != nil; era = era.Parent {
		mixed = mixed || era.Term != 0
	}
	if mixed && len(e.GetOpening()) == 0 && len(roots(e)) > 0 {
		return errMixedEra
	}
	return nil
}

// signers lists the accused and its witnesses.
func signers(e *wire.Evidence) []uint32 {
	brokers := []uint32{e.Broker}
	for _, root := range e.GetRoot().GetWitnesses() {
		brokers = append(brokers, root.Broker)
	}
	for _, claim := range e.GetHead().GetWitnesses() {
		brokers = append(brokers, claim.Root.Broker)
	}
	return brokers
}

// statement is what one broker signed for.
type statement struct {
	broker uint32
	value  string
}

// contradict returns nil if f+1 or more distinct witnesses state one thing, and the accused another.
func contradict[T any](c *identity.Cluster, broker uint32, accused T, witnesses []T, open func(T) (statement, error)) error {
	lie, err := open(accused)
	switch {
	case err != nil:
		return err
	case lie.broker != broker:
		return errOtherSigner
	case len(witnesses) < c.Witnesses() || len(witnesses) > identity.MostFaulty(identity.MaxVoters)+1: // f may have been higher
		return fmt.Errorf("evidence takes %d witnesses, not %d", c.Witnesses(), len(witnesses))
	}
	var truths []statement
	for _, w := range witnesses {
		truth, err := open(w)
		switch {
		case err != nil:
			return err
		case truth.value == lie.value:
			return errors.New("a witness agrees with the accused")
		case len(truths) > 0 && truth.value != truths[0].value:
			return errors.New("the witnesses disagree")
		case slices.Contains(truths, truth):
			return errors.New("a witness is named twice")
		}
		truths = append(truths, truth)
	}
	return nil
}

func verifyRoot(c *identity.Cluster, broker uint32, e *wire.FalseRoot) (height uint64, err error) {
	first := true
	err = contradict(c, broker, e.GetAccused(), e.GetWitnesses(), func(signed *wire.Signed) (statement, error) {
		var root wire.Root
		if err := c.Open(identity.DomainRoot, signed, &root); err != nil {
			return statement{}, err
		}
		if !first && root.Height != height {
			return statement{}, errors.New("the roots are of different blocks")
		}
		first, height = false, root.Height
		return statement{signed.Broker, string(wire.Encode(&root))}, nil
	})
	return height, err
}

// verifyHead relies on the running hash: one true head fixes it at every earlier offset.
func verifyHead(c *identity.Cluster, broker uint32, e *wire.FalseHead) error {
	id := lane.ID{Topic: wire.TopicID(e.GetTopic()), Number: e.GetLane()}
	return contradict(c, broker, e.GetAccused(), e.GetWitnesses(), func(claim *wire.HeadClaim) (statement, error) {
		chain, ok := proof.ToHash(claim.GetChain())
		if !ok || len(claim.Links)%linkSize != 0 {
			return statement{}, errors.New("malformed claim")
		}
		root, err := delivery.OpenRoot(c, claim.Root, claim.OnDemand)
		if err != nil {
			return statement{}, err
		}
		head := lane.Head{End: e.Offset, Chain: chain}
		for links := claim.Links; len(links) > 0; links = links[linkSize:] {
			head = head.Next(delivery.Origin(links, claim.Heights, len(links)/linkSize), (*proof.Hash)(links[delivery.OriginSize:]))
		}
		_, err = delivery.HeadUnder(&proof.Climber{Root: root}, id, head.End, head.Chain[:], claim.Path)
		return statement{claim.Root.Broker, string(claim.Chain)}, err
	})
}

// FalseRoots returns evidence against each signer of a root that contradicts f+1 of the others.
func FalseRoots(c *identity.Cluster, roots []*wire.Signed) (found []*wire.Evidence) {
	for _, truth := range roots {
		differs := func(s *wire.Signed) bool { return !bytes.Equal(s.Body, truth.Body) }
		witnesses := slices.DeleteFunc(slices.Clone(roots), differs)
		if len(witnesses) < c.Witnesses() {
			continue
		}
		for _, accused := range roots {
			if !differs(accused) {
				continue
			}
			e := &wire.Evidence{Broker: accused.Broker, Opening: c.Era().Opening, Lie: &wire.Evidence_Root{
				Root: &wire.FalseRoot{Accused: accused, Witnesses: witnesses[:c.Witnesses()]},
			}}
			if _, err := Verify(c, e); err == nil {
				found = append(found, e)
			}
		}
		break
	}
	return found
}
