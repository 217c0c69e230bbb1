package private

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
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
	past    []*identity.Cluster
	asked   int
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

func (f *fixture) change(edit func(*wire.Cluster)) {
	f.past = append(f.past, f.cluster)
	f.cluster = identitytest.Changed(f.cluster, edit).WithBeacon([]byte(rand.Text()))
}

func unchanged(*wire.Cluster) {}

// ask answers as the cluster would, just after origin.Time.
func (f *fixture) ask(id wire.TopicID, version uint64) (*wire.Readership, error) {
	f.asked++
	answer := &wire.Readership{}
	for _, c := range append(slices.Clip(f.past), f.cluster) {
		if c.Version() == version {
			answer = c.Readership(id)
		}
	}
	answer.LatestVersion, answer.Time = f.cluster.Version(), origin.Time+1
	return answer, nil
}

func encryptWith(w *Writer, c *identity.Cluster, plain lane.Fields) lane.Fields {
	e, _, err := w.Encrypt(nil, c, plain)
	return must(e, err)
}

func (f *fixture) encrypt(plain lane.Fields) lane.Event {
	return new(encryptWith(f.writer, f.cluster, plain)).Append(nil)
}

func readerWith(m wire.MemberID, keys ...*ecdh.PrivateKey) *Reader {
	return NewReader(m, keys, func() ([]*ecdh.PrivateKey, error) { return keys, nil })
}

func (f *fixture) open(m wire.MemberID, e lane.Event) (lane.Event, EventKey, error) {
	return readerWith(m, f.keys[m]).Open(f.cluster, e, origin, f.ask)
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

func TestAnEventWithAnyByteChangedOpensForNoReader(t *testing.T) {
	f := newFixture(2)
	sound, warm := f.encrypt(payment("pay 10")), readerWith(0, f.keys[0])
	wantErr(t, "the sound event", nil)(warm.Open(f.cluster, sound, origin, f.ask))
	for i := range sound {
		// X25519 ignores a key's highest bit.
		for _, bit := range []byte{1, 0x80} {
			changed := slices.Clone(sound)
			changed[i] ^= bit
			if e, _, err := lane.CutEvent(changed); err == nil && Encrypted(e) {
				for _, reader := range []*Reader{warm, readerWith(0, f.keys[0]), readerWith(1, f.keys[1])} {
					wantErr(t, fmt.Sprint("byte ", i), ErrUnreadable)(reader.Open(f.cluster, e, origin, f.ask))
				}
			}
		}
	}
}

// forge encrypts as a writer does that picks the readers and the version itself.
func (f *fixture) forge(version uint32, readers *wire.Readership) lane.Event {
	e := must(secret{1}.wrap(scope{f.cluster.ID, topic, origin.Member, origin.Producer, version}, readers))
	w := &Writer{topics: map[wire.TopicID]*current{topic: {envelope: e, checked: f.cluster.Version()}}}
	return new(encryptWith(w, f.cluster, payment("pay 10"))).Append(nil)
}

func TestAWriterCannotChooseAmongTheReaders(t *testing.T) {
	f := newFixture(3)
	key := func(m int) []byte { return f.keys[m].PublicKey().Bytes() }
	wantErr(t, "all of them", nil)(f.open(0, f.forge(1, &wire.Readership{Keys: [][]byte{key(0), key(1), key(2)}})))
	for name, keys := range map[string][][]byte{
		"one left out":    {key(0), key(1)},
		"one replaced":    {key(0), key(1), key(3)},
		"one more":        {key(0), key(1), key(2), key(3)},
		"two exchanged":   {key(0), key(2), key(1)},
		"one named twice": {key(0), key(1), key(1)},
	} {
		for m := range wire.MemberID(4) {
			wantErr(t, fmt.Sprint(name, ", member ", m), ErrUnreadable)(f.open(m, f.forge(1, &wire.Readership{Keys: keys})))
		}
	}
}

func TestAnEventForAVersionToComeNeverOpens(t *testing.T) {
	f := newFixture(2)
	e := f.forge(2, f.cluster.Readership(topic))
	wantErr(t, "at once", ErrUnreadable)(f.open(0, e))
	f.change(unchanged)
	wantErr(t, "once that version is in force", ErrUnreadable)(f.open(1, e))
	wantErr(t, "one made then", nil)(f.open(1, f.forge(2, f.cluster.Readership(topic))))
}

func TestABacklogOfVersionsThatNeverWereCostsOneQuestion(t *testing.T) {
	f := newFixture(2)
	stale, reader := f.cluster, readerWith(0, f.keys[0])
	for version := range uint32(20) {
		wantErr(t, "made up", ErrUnreadable)(reader.Open(stale, f.forge(2+version, stale.Readership(topic)), origin, f.ask))
	}
	if f.asked != 1 {
		t.Errorf("asked %d times", f.asked)
	}
	f.change(unchanged)
	later := origin
	later.Time += 2
	wantErr(t, "a later event that overtakes the news of its version", nil)(reader.Open(stale, f.encrypt(payment("pay 10")), later, f.ask))
}

func TestTheStandInGetsTheContextOfAnHPKESender(t *testing.T) {
	reader, info := must(ecdh.X25519().GenerateKey(nil)), []byte("info")
	encapsulated, sender, err := hpke.NewSender(must(hpke.NewDHKEMPublicKey(reader.PublicKey())), hpke.HKDFSHA256(), hpke.ExportOnly(), info)
	if mask := must(secret{}.masked(must(encapsulated, err), reader, info)); !bytes.Equal(mask[:], must(sender.Export(domain, secretSize))) {
		t.Error("a reader's mask is not HPKE's")
	}
	ephemeral := must(ecdh.X25519().GenerateKey(nil))
	encapsulated = ephemeral.PublicKey().Bytes()
	if must(secret{}.masked(encapsulated, standIn{ephemeral, reader.PublicKey()}, info)) != must(secret{}.masked(encapsulated, reader, info)) {
		t.Error("the stand-in's mask is not the reader's")
	}
}

func TestAWriterDrawsASecretOnlyWhenItMust(t *testing.T) {
	f := newFixture(2)
	envelope := func() string { return string(encryptWith(f.writer, f.cluster, payment("pay 10")).Key) }
	first := envelope()
	if f.change(unchanged); envelope() != first {
		t.Error("a change that kept the readers brought a new secret")
	}
	if f.writer.topics[topic].used = math.MaxUint32; envelope() == first {
		t.Error("a number was used twice")
	}
	if _, _, err := new(Writer).Encrypt(nil, f.cluster.WithBeacon(nil), payment("pay 10")); !errors.Is(err, ErrUnconfirmed) {
		t.Errorf("under a version that may not be in force: %v", err)
	}
}

func TestACopyByAnotherWriterDoesNotOpen(t *testing.T) {
	f := newFixture(2)
	e, reader := f.encrypt(payment("pay 10")), readerWith(0, f.keys[0])
	wantErr(t, "the writer's own", nil)(reader.Open(f.cluster, e, origin, f.ask))
	wantErr(t, "another member's", ErrUnreadable)(reader.Open(f.cluster, e, lane.Origin{Member: 4, Producer: origin.Producer}, f.ask))
	wantErr(t, "another session's", ErrUnreadable)(reader.Open(f.cluster, e, lane.Origin{Member: origin.Member, Producer: 1}, f.ask))
	other := *f.cluster
	other.ID[0]++
	wantErr(t, "another cluster's", ErrUnreadable)(reader.Open(&other, e, origin, f.ask))
}

// A writer that wraps two secrets could find a ciphertext whose tag holds under both keys. Here the
// tag holds under the key that the reader derives, and the event commits to another.
func TestOnlyTheCommittedKeyOpensAnEvent(t *testing.T) {
	f := newFixture(2)
	first := encryptWith(f.writer, f.cluster, payment("pay 10"))
	second := encryptWith(&Writer{Member: origin.Member, Session: origin.Producer}, f.cluster, payment("pay 99"))
	copy(second.Value[numberSize:prefixSize], first.Value[numberSize:])
	wantErr(t, "a sound tag under another key", ErrUnreadable)(f.open(1, second.Append(nil)))
}

func TestAnEventsKeyDisclosesNoOther(t *testing.T) {
	f := newFixture(2)
	first, same := f.encrypt(payment("pay 10")), f.encrypt(payment("pay 10"))
	plain, key, _ := f.open(0, first)
	if got, err := Disclose(first, key); err != nil || !bytes.Equal(got, plain) {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := Disclose(same, key); !errors.Is(err, ErrUnreadable) {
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
		kept := f.writer.topics[topic].envelope
		f.change(edit)
		want := ErrUnreadable
		if name == "rekeyed" {
			want = ErrNoReadingKey
		}
		after, reader := f.encrypt(payment("after")), readerWith(1, f.keys[1])
		wantErr(t, name+", before", nil)(reader.Open(f.cluster, before, origin, f.ask))
		if _, _, err := reader.Open(then, after, origin, f.ask); !errors.Is(err, want) {
			t.Errorf("%s, after: %v", name, err)
		}
		p := must(split(after))
		if _, err := p.open(kept.eventKey(after.Lane().Number, after.Timestamp(), p.number)); err == nil {
			t.Errorf("%s: the old secret opens a later event", name)
		}
	}
}

func TestNoWriterCanMakeAClientWaitForAKey(t *testing.T) {
	f := newFixture(2)
	e := f.encrypt(payment("pay 10"))
	wantErr(t, "a client that lacks the present key", ErrNoReadingKey)(readerWith(0).Open(f.cluster, e, origin, f.ask))
	f.change(func(c *wire.Cluster) { c.Members[0].ReadingKey = c.Members[6].ReadingKey })
	wantErr(t, "a former key", ErrUnreadable)(readerWith(0, f.keys[6]).Open(f.cluster, e, origin, f.ask))
	f.change(func(c *wire.Cluster) { c.Topics[0].Readers, c.Topics[0].Private = c.Topics[0].Writers, false })
	wantErr(t, "a topic that needs no key", ErrUnreadable)(readerWith(0).Open(f.cluster, e, origin, f.ask))
}

func TestAnEventIsNotGivenUpWhileItsKeyIsInTheFile(t *testing.T) {
	f := newFixture(2)
	e := f.encrypt(payment("pay 10"))
	started := func(keys ...*ecdh.PrivateKey) *Reader {
		return NewReader(0, keys, func() ([]*ecdh.PrivateKey, error) { return append(keys, f.keys[0]), nil })
	}
	f.change(func(c *wire.Cluster) { c.Members[0].ReadingKey = c.Members[6].ReadingKey })
	wantErr(t, "a former key that was added late", nil)(started(f.keys[6]).Open(f.cluster, e, origin, f.ask))
	f.change(func(c *wire.Cluster) { c.Topics[0].Readers, c.Topics[0].Private = c.Topics[0].Writers, false })
	wantErr(t, "a topic that has since been opened to all", nil)(started().Open(f.cluster, e, origin, f.ask))
	fileless := NewReader(0, nil, func() ([]*ecdh.PrivateKey, error) { return nil, errors.New("no file") })
	wantErr(t, "the same with no file", ErrUnreadable)(fileless.Open(f.cluster, e, origin, f.ask))
}

func TestNothingIsEncryptedThatAReaderWouldLose(t *testing.T) {
	for name, edit := range map[string]func(*wire.Cluster){
		"no key":    func(c *wire.Cluster) { c.Members[1].ReadingKey = nil },
		"no reader": func(c *wire.Cluster) { c.Topics[0].Readers = nil },
	} {
		f := newFixture(2)
		f.change(edit)
		if _, _, err := f.writer.Encrypt(nil, f.cluster, payment("pay 10")); err == nil {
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
			if _, _, err := reader.Open(fx.cluster, e, origin, fx.ask); err != nil && !errors.Is(err, ErrUnreadable) {
				t.Error(err)
			}
		}
	})
}

func BenchmarkEvent(b *testing.B) {
	f, plain := newFixture(3), payment(string(make([]byte, 1000)))
	e, reader := f.encrypt(plain), readerWith(0, f.keys[0])
	var buffer []byte
	for name, step := range map[string]func(){
		"encrypt":    func() { _, buffer, _ = f.writer.Encrypt(buffer[:0], f.cluster, plain) },
		"open":       func() { _, _, _ = reader.Open(f.cluster, e, origin, f.ask) },
		"open-first": func() { reader.envelopes.Purge(); _, _, _ = reader.Open(f.cluster, e, origin, f.ask) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step()
			}
		})
	}
}
