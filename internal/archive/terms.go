package archive

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Field is a part of an event that can be indexed.
type Field string

// Key is the field of events' keys.
const Key Field = "key"

const headerPrefix = "header:"

// Header returns the field of the headers with a name.
func Header(name string) Field { return Field(headerPrefix + name) }

// ParseField reads one as users type it.
func ParseField(text string) (Field, error) {
	if name, ok := strings.CutPrefix(text, headerPrefix); Field(text) != Key && (!ok || name == "") {
		return "", fmt.Errorf("%q is neither key nor header:NAME", text)
	}
	return Field(text), nil
}

const (
	// secretTerm marks the entries that come of decrypted events.
	secretTerm = 1 << 63
	// The entry of a commit covers part of a block of offsets, and has that part's first and last in place of a lane.
	commitBlock = 1 << (laneBits / 2)
)

// A reader who lacks an index's secret must look at every encrypted event, and any reader at those that are lost or that the archiver could not open.
var encryptedTerm, unopenedTerm, lostTerm = term(nil, "encrypted", nil), term(nil, "unopened", nil), term(nil, "lost", nil)

// term is the least entry of a field's value. So little of the hash is shown that a secret before the text keys it.
func term(secret []byte, field Field, value []byte) entry {
	var buf [128]byte
	sum := sha256.Sum256(append(append(le.AppendUint32(append(buf[:0], secret...), uint32(len(field))), field...), value...))
	if secret != nil {
		return entry(le.Uint64(sum[:]))&^placeMask | secretTerm
	}
	return entry(le.Uint64(sum[:])) &^ (placeMask | secretTerm)
}

func commitTerm(number uint32, offset uint64) entry {
	return term(nil, "commit", le.AppendUint64(le.AppendUint32(nil, number), offset/commitBlock))
}

func hasField(scheme *wire.ArchiveScheme, field Field) bool {
	return slices.ContainsFunc(scheme.GetFields(), func(f []byte) bool { return Field(f) == field })
}

func sameScheme(a, b *wire.ArchiveIndex) bool { return proto.Equal(a.Scheme, b.Scheme) }

// secretOf returns what keys the hashes of a topic's encrypted events, if it follows from some reading keys.
func secretOf(scheme *wire.ArchiveScheme, topic string, keys []*ecdh.PrivateKey) []byte {
	key := private.SecretOf(identity.TopicKey{Topic: topic, Generation: scheme.GetGeneration(), Public: scheme.GetKey()}, keys)
	if key == nil {
		return nil
	}
	secret, _ := hkdf.Key(sha256.New, key.Bytes(), nil, "tallylog/archive-index/1 "+topic, sha256.Size) // only a wrong size fails
	return secret
}

// indexer makes the entries of one step.
type indexer struct {
	scheme *wire.ArchiveScheme
	secret []byte
	// decrypt is called only if there is a secret.
	decrypt func(lane.Event, lane.Origin) (lane.Event, private.EventKey, error)
	entries []entry
}

func (x indexer) index(w whole) ([]entry, error) {
	find := w.entries()
	for number := range w.Seals[0].Lanes {
		_, rows := w.rows(number)
		for i := range rows.Len() {
			event, origin := find(rows.At(i))
			if err := x.addEvent(entry(number), event, origin); err != nil {
				return nil, err
			}
		}
	}
	err := w.records().Each(func(r *wire.GroupRecord, _ []byte) {
		for from := r.From; r.Kind == wire.GroupRecord_COMMIT && from < r.To; from += commitBlock - from%commitBlock {
			last := min(r.To-1, from|(commitBlock-1))
			x.entries = append(x.entries, commitTerm(r.Lane, from)|entry(from%commitBlock*commitBlock+last%commitBlock))
		}
	})
	slices.Sort(x.entries)
	return slices.Compact(x.entries), err
}

func (x *indexer) addEvent(place entry, event lane.Event, origin lane.Origin) (err error) {
	add := func(term entry) { x.entries = append(x.entries, term|place) }
	var secret []byte
	if event == nil {
		add(lostTerm)
		return nil
	} else if private.Encrypted(event) {
		if add(encryptedTerm); x.secret != nil {
			event, _, err = x.decrypt(event, origin)
		}
		if secret = x.secret; secret == nil || errors.Is(err, private.ErrUnreadable) || errors.Is(err, private.ErrNoReadingKey) {
			add(unopenedTerm)
			return nil
		} else if err != nil {
			return err
		}
	}
	for _, field := range x.scheme.GetFields() {
		if name, ok := strings.CutPrefix(string(field), headerPrefix); ok {
			for h := range event.Headers() {
				if h.Name == name {
					add(term(secret, Field(field), h.Value))
				}
			}
		} else if key, _ := event.KeyValue(); key != nil {
			add(term(secret, Key, key))
		}
	}
	return nil
}

// aidID names a dictionary or a readership, which opening some events takes.
type aidID struct {
	dictionary lane.DictionaryNumber
	version    uint64
}

func aidOf(q *wire.Query) aidID {
	return aidID{lane.DictionaryNumber(q.GetDictionary().GetNumber()), q.GetReadership().GetVersion()}
}

// query asks for what an event of the step that ends at a height names.
func (id aidID) query(height uint64, e lane.Event) *wire.Query {
	if id.dictionary > 0 {
		return &wire.Query{Height: height, Attest: true, Question: &wire.Query_Dictionary{Dictionary: &wire.Dictionary{Number: uint32(id.dictionary)}}}
	}
	event := &wire.EventQuery{Topic: uint32(e.Lane().Topic), Lane: e.Lane().Number}
	return &wire.Query{Height: height, Attest: true, Question: &wire.Query_Readership{Readership: &wire.ReadershipQuery{Event: event, Version: id.version}}}
}

// aids returns a query for each that the step needs. A version past the latest is one that a writer made up.
func (w whole) aids(latest uint64) (queries []*wire.Query) {
	find, seen := w.entries(), map[aidID]bool{{}: true}
	for number := range w.Seals[0].Lanes {
		_, rows := w.rows(number)
		for i := range rows.Len() {
			var id aidID
			event, _ := find(rows.At(i))
			if id.dictionary, _ = event.Packing(); event != nil && id.dictionary == 0 {
				id.version = uint64(private.Version(event))
			}
			if !seen[id] && id.version <= latest {
				seen[id], queries = true, append(queries, id.query(w.Height, event))
			}
		}
	}
	return queries
}
