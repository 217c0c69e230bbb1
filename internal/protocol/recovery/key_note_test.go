package recovery

import (
	"bytes"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func FuzzOnlyItsCANotesAMembersKey(f *testing.F) {
	keys, key := identitytest.New(4, 1), bytes.Repeat([]byte{7}, 32)
	voted := identitytest.Changed(keys.Cluster, func(c *wire.Cluster) { c.Members[1].ReadingKey = bytes.Repeat([]byte{8}, 32) })
	sound, _ := NoteKey(voted, keys.Authority(1).Signer, 1, 5, key)
	byAdmin, _ := NoteKey(voted, keys.Credential(1, identity.Admin).Signer, 1, 5, key)
	byOther, _ := NoteKey(voted, keys.Authority(2).Signer, 1, 5, key)
	beforeVote, _ := NoteKey(keys.Cluster, keys.Authority(1).Signer, 1, 5, key)
	for _, note := range [][]byte{sound, byAdmin, byOther, beforeVote, append([]byte{1}, sound[1:]...)} {
		f.Add(note)
	}
	f.Fuzz(func(t *testing.T, note []byte) {
		if stage, _ := openKeyNote(voted, 1, note); (stage != identity.Stage{}) != bytes.Equal(note, sound) {
			t.Errorf("%x is of stage %v", note, stage)
		}
	})
}
