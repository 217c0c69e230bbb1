package private

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"crypto/subtle"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const domain = "tallylog/private/1"

// scope is what an envelope is good for. A writer that copies another's event gets one that
// does not open, so it can neither claim the contents nor have a reader disclose them.
type scope struct {
	cluster proof.Hash
	topic   wire.TopicID
	member  wire.MemberID
	session wire.SessionID
	version uint32 // of the configuration
}

// info is what HPKE binds. The beacon keeps a writer from naming a version before it is in force,
// and so from making an event that opens only for those who read it late.
func (s scope) info(beacon []byte) []byte {
	b := append([]byte(domain), s.cluster[:]...)
	b = le.AppendUint32(le.AppendUint32(b, uint32(s.topic)), uint32(s.member))
	return append(le.AppendUint32(le.AppendUint64(b, uint64(s.session)), s.version), beacon...)
}

type secret [secretSize]byte

// masked hides a secret for one reader, or reveals it. It needs no tag, since a wrong secret
// gives another envelope.
func (s secret) masked(encapsulated []byte, key ecdh.KeyExchanger, info []byte) (secret, error) {
	private, err := hpke.NewDHKEMPrivateKey(key)
	if err != nil {
		return s, err
	}
	context, err := hpke.NewRecipient(encapsulated, private, hpke.HKDFSHA256(), hpke.ExportOnly(), info)
	if err != nil {
		return s, err
	}
	mask, err := context.Export(domain, secretSize)
	subtle.XORBytes(s[:], s[:], mask)
	return s, err
}

// standIn has the ephemeral half of a reader's key exchange, and so gets that reader's HPKE context.
// hpke.NewSender would draw an ephemeral key of its own.
type standIn struct {
	*ecdh.PrivateKey
	reader *ecdh.PublicKey
}

func (s standIn) PublicKey() *ecdh.PublicKey { return s.reader }

func (s standIn) ECDH(*ecdh.PublicKey) ([]byte, error) { return s.PrivateKey.ECDH(s.reader) }

// envelope is a secret as events carry it, and the root of their keys.
type envelope struct {
	bytes []byte
	root  [32]byte
}

// wrap draws nothing: one ephemeral key serves all readers, and comes from the secret.
func (s secret) wrap(in scope, readers *wire.Readership) (*envelope, error) {
	info := in.info(readers.GetBeacon())
	derived, err := hkdf.Key(sha256.New, s[:], nil, string(info), 64)
	if err != nil {
		return nil, err
	}
	ephemeral, err := ecdh.X25519().NewPrivateKey(derived[:32])
	if err != nil {
		return nil, err
	}
	encapsulated := ephemeral.PublicKey().Bytes()
	e := &envelope{append(le.AppendUint32([]byte(mark), in.version), encapsulated...), [32]byte(derived[32:])}
	for _, key := range readers.GetKeys() {
		if len(key) == 0 {
			continue
		}
		public, err := ecdh.X25519().NewPublicKey(key)
		if err != nil {
			return nil, err
		}
		slot, err := s.masked(encapsulated, standIn{ephemeral, public}, info)
		if err != nil {
			return nil, err
		}
		e.bytes = append(e.bytes, slot[:]...)
	}
	return e, nil
}
