package recovery

import (
	"crypto"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The publication that shut out a revoked reader can be lost with its block. So the member's CA signs a note of it,
// which a signer of the plan adds. An opening has no room for topics' keys, so the note has only the member's own.
//
//	u64 serial of the era, u64 version of the publication, key [32], signature [64]

const (
	domainKeyNote identity.Domain = "tallylog/recovery-reading-key/1"

	noteKeyAt       = 16
	noteSignatureAt = noteKeyAt + 32
	noteSize        = noteSignatureAt + ed25519.SignatureSize
)

var le = binary.LittleEndian

// NoteKey returns the note of a member's reading key, which it published in a version of c's era.
func NoteKey(c *identity.Cluster, ca crypto.Signer, m wire.MemberID, version uint64, key []byte) ([]byte, error) {
	return signNote(c, ca, m, append(le.AppendUint64(le.AppendUint64(nil, c.Era().Serial), version), key...))
}

// RenewKeyNote has a member's new CA sign a note that still holds. It returns any other as it is.
func RenewKeyNote(c *identity.Cluster, ca crypto.Signer, m wire.MemberID, note []byte) ([]byte, error) {
	if _, keys := openKeyNote(c, m, note); keys == nil {
		return note, nil
	}
	return signNote(c, ca, m, slices.Clone(note[:noteSignatureAt]))
}

func signNote(c *identity.Cluster, ca crypto.Signer, m wire.MemberID, note []byte) ([]byte, error) {
	signature, err := Eraless(c).Sign(ca, domainKeyNote, noteToSign(c, m, note))
	return append(note, signature...), err
}

// noteToSign covers the key that was voted, since a later vote ends what was published.
func noteToSign(c *identity.Cluster, m wire.MemberID, note []byte) []byte {
	return slices.Concat(note[:noteSignatureAt], c.Member(m).GetReadingKey())
}

// openKeyNote returns the stage and the topic keys of an untrusted note, or the zero stage.
func openKeyNote(c *identity.Cluster, m wire.MemberID, note []byte) (identity.Stage, [][]byte) {
	if len(note) != noteSize || !Eraless(c).SignedByCA(m, domainKeyNote, noteToSign(c, m, note), note[noteSignatureAt:]) {
		return identity.Stage{}, nil
	}
	return identity.Stage{Serial: le.Uint64(note), Version: le.Uint64(note[8:])},
		identity.EncodeTopicKeys([]identity.TopicKey{{Public: note[noteKeyAt:noteSignatureAt]}})
}
