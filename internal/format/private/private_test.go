package private

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const topic = identitytest.TopicID

var origin = lane.Origin{Member: 3, Producer: 9}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture is seven members with reading keys, of which the first few read the topic.
type fixture struct {
	cluster *identity.Cluster
	keys    []*ecdh.PrivateKey
	writer  *Writer
}

func newFixture(readers int) *fixture {
	f := &fixture{writer: &Writer{Member: origin.Member, Session: origin.Producer}}
	f.cluster = identitytest.New(7, 1, func(c *wire.Cluster) {
		c.Groups, c.Topics[0].Readers = nil, c.Topics[0].Readers[:readers]
		for _, m := range c.Members {
			f.keys = append(f.keys, must(ecdh.X25519().GenerateKey(nil)))
			m.ReadingKey = f.keys[len(f.keys)-1].PublicKey().Bytes()
		}
	}).Cluster
	return f
}

func (f *fixture) change(edit func(*wire.Cluster)) { f.cluster = identitytest.Changed(f.cluster, edit) }

func (f *fixture) encrypt(plain lane.Fields) lane.Event {
	return new(must(f.writer.Encrypt(f.cluster, plain))).Append(nil)
}

func readerWith(m wire.MemberID, keys ...*ecdh.PrivateKey) *Reader {
	return NewReader(m, keys, func() ([]*ecdh.PrivateKey, error) { return keys, nil })
}

func (f *fixture) open(m wire.MemberID, e lane.Event) (lane.Event, EventKey, error) {
	return readerWith(m, f.keys[m]).Open(f.cluster, e, origin)
}

func payment(value string) lane.Fields {
	return lane.Fields{
		Lane: lane.ID{Topic: topic, Number: 1}, Timestamp: 7,
		Key: []byte("account"), Value: []byte(value), Headers: []lane.Header{{Name: "purpose", Value: []byte("salary")}},
	}
}

func wantErr(t *testing.T, what string, want error) func(lane.Event, EventKey, error) {
	return func(_ lane.Event, _ EventKey, err error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
}

func TestReadersGetTheSameBytesAndOthersNothing(t *testing.T) {
	f, id := newFixture(2), lane.ID{Topic: topic}
	for _, plain := range []lane.Fields{payment("pay 10"), {Lane: id}, {Lane: id, Key: []byte{}, Value: []byte{}, Headers: []lane.Header{{}}}} {
		e, want := f.encrypt(plain), plain.Append(nil)
		if len(e) != len(want)+Overhead(2) {
			t.Errorf("%d bytes became %d, with an overhead of %d", len(want), len(e), Overhead(2))
		}
		for m := range wire.MemberID(2) {
			if got, _, err := f.open(m, e); err != nil || !bytes.Equal(got, want) {
				t.Errorf("member %d got %q, %v", m, got, err)
			}
		}
		wantErr(t, "another member", ErrUnreadable)(f.open(2, e))
	}
}

func TestAChangedEventOpensAsItWasOrNotAtAll(t *testing.T) {
	f := newFixture(2)
	sound, reader := f.encrypt(payment("pay 10")), readerWith(0, f.keys[0])
	for i := range sound {
		changed := slices.Clone(sound)
		changed[i] ^= 1
		e, _, err := lane.CutEvent(changed)
		if err != nil || !Encrypted(e) {
			continue
		}
		// Only the other reader's slot means nothing to this one.
		othersSlot := i >= lane.EventOverhead+len(mark)+slotSize && i < lane.EventOverhead+len(mark)+2*slotSize
		if _, _, err := reader.Open(f.cluster, e, origin); othersSlot != (err == nil) || err != nil && !errors.Is(err, ErrUnreadable) {
			t.Errorf("byte %d: %v", i, err)
		}
	}
}

func TestACopyByAnotherWriterDoesNotOpen(t *testing.T) {
	f := newFixture(2)
	e, reader := f.encrypt(payment("pay 10")), readerWith(0, f.keys[0])
	wantErr(t, "the writer's own", nil)(reader.Open(f.cluster, e, origin))
	wantErr(t, "another member's", ErrUnreadable)(reader.Open(f.cluster, e, lane.Origin{Member: 4, Producer: origin.Producer}))
	wantErr(t, "another session's", ErrUnreadable)(reader.Open(f.cluster, e, lane.Origin{Member: origin.Member, Producer: 1}))
	wantErr(t, "another cluster's", ErrUnreadable)(reader.Open(newFixture(2).cluster, e, origin))
}

// A writer that wraps two secrets could find a ciphertext whose tag holds under both keys. Here the
// tag holds under the key that the reader derives, and the event commits to another.
func TestOnlyTheCommittedKeyOpensAnEvent(t *testing.T) {
	f := newFixture(2)
	first := must(f.writer.Encrypt(f.cluster, payment("pay 10")))
	second := must((&Writer{Member: origin.Member, Session: origin.Producer}).Encrypt(f.cluster, payment("pay 99")))
	copy(second.Value[numberSize:prefixSize], first.Value[numberSize:])
	wantErr(t, "a sound tag under another key", ErrUnreadable)(f.open(1, second.Append(nil)))
}

func TestAnEventsKeyDisclosesNoOther(t *testing.T) {
	f := newFixture(2)
	first, same := f.encrypt(payment("pay 10")), f.encrypt(payment("pay 10"))
	plain, key, _ := f.open(0, first)
	if got, err := Disclose(f.cluster, first, origin, key); err != nil || !bytes.Equal(got, plain) {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := Disclose(f.cluster, same, origin, key); !errors.Is(err, ErrUnreadable) {
		t.Errorf("the next event with the same contents: %v", err)
	}
}

func TestAChangeOfReadersClosesLaterEventsEvenToAKeptSecret(t *testing.T) {
	for name, edit := range map[string]func(*wire.Cluster){
		"removed": func(c *wire.Cluster) { c.Topics[0].Readers = []uint32{0} },
		"banned":  func(c *wire.Cluster) { c.Members[1].Banned = true },
		"rekeyed": func(c *wire.Cluster) { c.Members[1].ReadingKey = c.Members[6].ReadingKey },
	} {
		f := newFixture(2)
		before, then := f.encrypt(payment("before")), f.cluster
		kept := &f.writer.envelopes[topic].secret
		f.change(edit)
		after, reader := f.encrypt(payment("after")), readerWith(1, f.keys[1])
		wantErr(t, name+", before", nil)(reader.Open(f.cluster, before, origin))
		wantErr(t, name+", after", ErrUnreadable)(reader.Open(then, after, origin))
		p := must(split(scopeOf(f.cluster, after, origin), after))
		if _, err := p.open(kept.eventKey(p.context)); err == nil {
			t.Errorf("%s: the old secret opens a later event", name)
		}
	}
}

func TestNoWriterCanMakeAClientWaitForAKey(t *testing.T) {
	f := newFixture(2)
	e := f.encrypt(payment("pay 10"))
	wantErr(t, "a client that lacks the present key", ErrNoReadingKey)(readerWith(0).Open(f.cluster, e, origin))
	unknown := slices.Clone(e)
	unknown[lane.EventOverhead+len(mark)+1] ^= 1
	wantErr(t, "a key that never was", ErrUnreadable)(f.open(0, unknown))
	f.change(func(c *wire.Cluster) { c.Topics[0].Readers = c.Topics[0].Writers })
	wantErr(t, "a topic that needs no key", ErrUnreadable)(readerWith(0).Open(f.cluster, e, origin))
}

func TestNothingIsEncryptedThatAReaderWouldLose(t *testing.T) {
	for name, edit := range map[string]func(*wire.Cluster){
		"no key":             func(c *wire.Cluster) { c.Members[1].ReadingKey = nil },
		"no reader":          func(c *wire.Cluster) { c.Topics[0].Readers = nil },
		"a key of low order": func(c *wire.Cluster) { c.Members[1].ReadingKey = make([]byte, 32) },
	} {
		f := newFixture(2)
		f.change(edit)
		if _, err := f.writer.Encrypt(f.cluster, payment("pay 10")); err == nil {
			t.Errorf("%s: encrypted", name)
		}
	}
}

func FuzzOpen(f *testing.F) {
	fx := newFixture(2)
	reader := readerWith(0, fx.keys[0])
	f.Add([]byte(fx.encrypt(payment("pay 10"))))
	f.Fuzz(func(t *testing.T, b []byte) {
		if e, _, err := lane.CutEvent(b); err == nil {
			if _, _, err := reader.Open(fx.cluster, e, origin); err != nil && !errors.Is(err, ErrUnreadable) {
				t.Error(err)
			}
		}
	})
}

func BenchmarkEvent(b *testing.B) {
	f, plain := newFixture(3), payment(string(make([]byte, 1000)))
	e, reader := f.encrypt(plain), readerWith(0, f.keys[0])
	for name, step := range map[string]func(){
		"encrypt":    func() { must(f.writer.Encrypt(f.cluster, plain)) },
		"open":       func() { _, _, _ = reader.Open(f.cluster, e, origin) },
		"open-first": func() { reader.secrets.Purge(); _, _, _ = reader.Open(f.cluster, e, origin) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step()
			}
		})
	}
}
