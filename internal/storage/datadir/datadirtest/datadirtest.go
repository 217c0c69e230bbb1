// Package datadirtest makes a real executed history, and stores it as a broker would.
package datadirtest

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Lanes is the number of lanes that get events.
const Lanes = 3

// Lane returns the id of one of those lanes.
func Lane(number int) lane.ID { return lane.ID{Topic: 1, Number: uint32(number)} }

// Script is executed blocks, from height 1, with a checkpoint after every few.
type Script struct {
	Keys   *identitytest.Keys
	Blocks []*state.Outcome
	States map[uint64][]byte // by the height of each checkpoint
	Events [Lanes][]lane.Entry
}

// NewScript runs so many blocks, most with four events of about eventSize bytes and
// one group record.
func NewScript(keys *identitytest.Keys, blocks, chapterBlocks, eventSize int) *Script {
	s := &Script{Keys: keys, States: map[uint64][]byte{}}
	log := statetest.New(keys)
	log.Executed = func(_ *control.Decided, executed *state.Outcome) {
		o := *executed
		o.Seals, o.Floors = nil, nil // they go with the machine's own checkpoints
		o.Records = []*wire.GroupRecord{{Height: o.Height, Time: o.Time}}
		if o.Checkpoint = o.Height%uint64(chapterBlocks) == 0; o.Checkpoint {
			s.States[o.Height] = log.Machine.Snapshot().Encode()
		}
		for _, run := range o.Runs() {
			s.Events[run.Lane.Number] = append(s.Events[run.Lane.Number], run.Entries...)
		}
		s.Blocks = append(s.Blocks, &o)
	}
	for n := 0; len(s.Blocks) < blocks; n++ {
		value := fmt.Sprint(n) + strings.Repeat("x", eventSize)
		log.Advance(time.Millisecond)
		// The last lane is idle for whole chapters.
		log.Append(statetest.Event(0, value), statetest.Event(1, value), statetest.Event(0, value+"!"), statetest.Event(uint32(1+n/9%2), ""))
	}
	return s
}

// Play stores the blocks above one height and up to another.
func (s *Script) Play(st *datadir.Dir, above, upTo uint64) error {
	for _, o := range s.Blocks[above:upTo] {
		if err := st.Bundles.Append(o.Bundles); err != nil {
			return err
		}
		if err := s.Execute(st, o); err != nil {
			return err
		}
	}
	return nil
}

// Execute adds one block to history, and writes its checkpoint if it has one.
func (s *Script) Execute(st *datadir.Dir, o *state.Outcome) error {
	st.History.Add(o)
	if !o.Checkpoint {
		return nil
	}
	_, err := st.WriteCheckpoint(st.History.Cut(), s.States[o.Height])
	return err
}

// End returns a lane's end after the block at a height.
func (s *Script) End(number int, height uint64) uint64 {
	if height == 0 {
		return 0
	}
	head, _ := s.Blocks[height-1].Lanes.Head(Lane(number))
	return head.End
}

// ErrWrong means that a store returned what was never appended.
var ErrWrong = errors.New("wrong event")

// Verify reads back every event of the blocks above one height and up to another.
func (s *Script) Verify(st *datadir.Dir, above, upTo uint64) error {
	for number := range Lanes {
		for at, end := s.End(number, above), s.End(number, upTo); at < end; {
			run, err := st.History.ReadLane(Lane(number), at, 1<<20)
			if err != nil {
				return fmt.Errorf("lane %d, offset %d: %w", number, at, err)
			}
			before := lane.Head{End: at}
			if at > 0 {
				before.Chain = s.Events[number][at-1].Chain
			}
			want := slices.Clip(s.Events[number][at:][:len(run.Entries)])
			if len(want) == 0 || run.Before != before || !reflect.DeepEqual(run.Entries, want) {
				return fmt.Errorf("lane %d, offset %d: %w", number, at, ErrWrong)
			}
			at += uint64(len(want))
		}
	}
	return nil
}
