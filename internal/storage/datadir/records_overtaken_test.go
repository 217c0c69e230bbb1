package datadir

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// A query for records runs beside execution. If retention passes its height while it waits for the
// index, it must say so or give the records. Saying that there were none leaves a gap in a ledger.
func TestRecordsThatRetentionOvertakesAreNeverCalledAbsent(t *testing.T) {
	for name, during := range map[string]bool{"before the read": false, "during the read": true} {
		t.Run(name, func(t *testing.T) {
			folder := simhost.NewDisk(1).Mount()
			if err := Create(folder, proof.Hash{1}, 0); err != nil {
				t.Fatal(err)
			}
			st, err := Open(folder, proof.Hash{1}, 0)
			if err != nil {
				t.Fatal(err)
			}
			h := st.History
			h.Add(&state.Outcome{
				Height: 1, Records: []*wire.GroupRecord{{Kind: wire.GroupRecord_COMMIT, Topic: 1, Height: 1, To: 3}}, Floors: &wire.Floors{Topics: []uint64{0}},
			})
			if _, err := st.WriteCheckpoint(h.Cut(), []byte("state")); err != nil {
				t.Fatal(err)
			}
			retire := func() {
				h.Add(&state.Outcome{Height: 2, Floor: 1, Floors: &wire.Floors{Chapters: 1, All: 1, Topics: []uint64{1}}})
			}

			if !during {
				retire()
			}
			h.drafts.Lock() // as Index holds it while it writes an earlier block's rows
			done := make(chan struct{})
			var records []*wire.GroupRecord
			var through uint64
			go func() {
				defer close(done)
				records, through, err = h.Records(1, 0)
			}()
			if time.Sleep(200 * time.Millisecond); during {
				retire()
			}
			h.drafts.Unlock()
			<-done

			if len(records) == 0 && !errors.Is(err, ErrTrimmed) {
				t.Errorf("block 1 has a commit, and the answer is that there is none up to block %d, with the error %v", through, err)
			}
		})
	}
}
