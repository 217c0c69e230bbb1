package dispute

import (
	"crypto/ecdh"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// privateEvent is one that member 1 wrote, and only member 0 may read.
func privateEvent(t *testing.T) (*identitytest.Keys, Event, private.EventKey) {
	reading, err := ecdh.X25519().NewPrivateKey(slices.Repeat([]byte{1}, 32))
	if err != nil {
		t.Fatal(err)
	}
	keys := identitytest.New(4, 1, func(c *wire.Cluster) {
		c.Members[0].ReadingKey, c.Topics[0].Readers, c.Groups = reading.PublicKey().Bytes(), []uint32{0}, nil
	})
	writer := private.Writer{Member: 1}
	sent, _, err := writer.Encrypt(nil, keys.Cluster, statetest.Event(0, "pay 10"))
	if err != nil {
		t.Fatal(err)
	}
	event := Event{Lane: sent.Lane, Event: sent.Append(nil), Origin: lane.Origin{Member: 1}}
	_, key, err := private.NewReader(0, []*ecdh.PrivateKey{reading}, nil).Open(keys.Cluster, event.Event, event.Origin, nil)
	if err != nil {
		t.Fatal(err)
	}
	return keys, event, key
}

// A holder that may not read the topic cannot have opened the event, though its member could.
func TestOnlyACertificateThatMayReadTheTopicSpeaksForAReader(t *testing.T) {
	keys, event, key := privateEvent(t)
	for name, c := range map[string]struct {
		signer *identity.Credential
		counts bool
	}{
		"a reader":                  {keys.Credential(0, identity.Reader), true},
		"a reader of this topic":    {keys.Limited(0, identity.Reader, identity.Limits("topic:"+keys.Cluster.Topic(1).Name)), true},
		"a reader of another topic": {keys.Limited(0, identity.Reader, "topic:other"), false},
		"a producer":                {keys.Credential(0, identity.Producer), false},
		"a relay":                   {keys.Credential(0, identity.Relay), false},
	} {
		p, e := &wire.EventProof{}, event
		if err := Disclose(keys.Cluster, c.signer, p, &e, key); err != nil {
			t.Fatal(err)
		}
		if err := e.open(keys.Cluster, p); err != nil || (e.Plain != nil) != c.counts || (e.Claimed != nil) == c.counts {
			t.Errorf("on the word of %s, shown is %t and claimed is %t: %v", name, e.Plain != nil, e.Claimed != nil, err)
		}
	}

	// The file's topic of that id is another, which a recovery gave up.
	lost := identitytest.New(4, 1, func(c *wire.Cluster) {
		c.Topics[0].Readers, c.Groups, c.Rules = []uint32{2}, nil, uint32(identity.FifthRules) // whose proofs name no readers
	})
	for name, counts := range map[string]bool{"kept": true, lost.Cluster.Topic(1).Name: false} {
		p, e := &wire.EventProof{}, event
		e.Facts = &wire.EventFacts{TopicName: name}
		if err := Disclose(lost.Cluster, lost.Limited(0, identity.Reader, identity.Limits("topic:"+name)), p, &e, key); err != nil {
			t.Fatal(err)
		}
		if err := e.open(lost.Cluster, p); err != nil || (e.Plain != nil) != counts {
			t.Errorf("in topic %s, shown is %t: %v", name, e.Plain != nil, err)
		}
	}
}

func TestOnlyAReaderSpeaksForATopicThatIsNewerThanTheFile(t *testing.T) {
	keys, e, key := privateEvent(t)
	p := &wire.EventProof{}
	e.Lane.Topic, e.Facts = 2, &wire.EventFacts{TopicName: "newer"}
	if err := Disclose(keys.Cluster, keys.Credential(2, identity.Reader), p, &e, key); err != nil {
		t.Fatal(err)
	}
	if err := e.open(keys.Cluster, p); err == nil && e.Plain != nil {
		t.Error("the contents are shown on the word of a member that nothing shows to be a reader")
	}
}
