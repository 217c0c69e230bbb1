package archive

import (
	"crypto/ecdh"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/packed"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Keys are some of one member's reading keys, or none.
type Keys struct {
	Member wire.MemberID
	Held   []*ecdh.PrivateKey
	Grants func() []private.Grant // or nil
}

// Opener unpacks and decrypts a topic's events with what its head has. It is safe for concurrent use.
type Opener struct {
	topic        *Topic
	reader       *private.Reader // nil without keys
	current      bool            // it has the newest key that the archive's events name
	dictionaries map[lane.DictionaryNumber]*packed.Dictionary
}

// Opener returns one for the holder of some keys.
func (t *Topic) Opener(keys Keys) *Opener {
	o, held := &Opener{topic: t, dictionaries: map[lane.DictionaryNumber]*packed.Dictionary{0: nil}}, slices.Clone(keys.Held)
	var latest uint64
	for _, aid := range t.head.Aids {
		if number, r := lane.DictionaryNumber(aid.Answer.GetDictionary().GetNumber()), aid.Answer.GetReadership(); number > 0 {
			o.dictionaries[number] = packed.Load(number, aid.Answer.GetDictionary().GetBytes())
		} else if m := int(keys.Member); m < len(r.GetKeys()) && len(r.Keys[m]) > 0 {
			// The reader would take the topic's name from the cluster file, which may be older than the topic.
			wanted := identity.TopicKey{Topic: t.name, Public: r.Keys[m]}
			if m < len(r.Generations) {
				wanted.Generation = r.Generations[m]
			}
			key := private.SecretOf(wanted, held)
			if key != nil && !slices.Contains(held, key) {
				held = append(held, key)
			}
			if r.LatestVersion > latest {
				latest, o.current = r.LatestVersion, key != nil
			}
		}
	}
	if len(held) > 0 {
		o.reader = private.NewReader(keys.Member, held, nil)
		o.reader.Grants = keys.Grants
	}
	return o
}

func (t *Topic) aid(id aidID) *wire.Attested {
	for _, aid := range t.head.Aids {
		// Brokers also attest refusals, and answers about other topics.
		answered := aidID{dictionary: lane.DictionaryNumber(aid.Answer.GetDictionary().GetNumber())}
		if aid.Query.GetReadership().GetEvent().GetTopic() == t.Config.Id {
			answered.version = aid.Answer.GetReadership().GetLatestVersion()
		}
		if answered == id && id != (aidID{}) {
			return aid
		}
	}
	return nil
}

// Open returns an event's plain form and, if it was encrypted, its key.
func (o *Opener) Open(e lane.Event, origin lane.Origin) (plain lane.Event, key private.EventKey, err error) {
	if !private.Encrypted(e) {
		number, _ := e.Packing()
		dictionary, ok := o.dictionaries[number]
		if !ok {
			return nil, key, o.topic.changed(headObject)
		}
		plain, err = dictionary.Unpack(e)
		return plain, key, err
	} else if o.reader == nil {
		return nil, key, fmt.Errorf("%w: the event is encrypted, so give the profile of one of its readers", private.ErrNoReadingKey)
	}
	plain, key, err = o.reader.OpenAsked(o.topic.Cluster, e, origin, func(_ wire.TopicID, version uint64) (*wire.Readership, error) {
		if aid := o.topic.aid(aidID{version: version}); aid != nil {
			return aid.Answer.Readership, nil
		}
		return nil, fmt.Errorf("%w: the archive does not know the readers that it names, but %w", private.ErrUnreadable, private.ErrForOthers)
	})
	if o.current && errors.Is(err, private.ErrNoReadingKey) { // nor can that file say which keys are former ones
		err = fmt.Errorf("%w: this key file lacks the key that %w, but %w", private.ErrUnreadable, private.ErrFormerKey, private.ErrForOthers)
	}
	return plain, key, err
}
