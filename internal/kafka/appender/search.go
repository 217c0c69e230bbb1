package appender

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
)

// maxSearched bounds how many of a lane's events are read for one batch.
const maxSearched = 1 << 20

var (
	// errNoOffsets is never an answer.
	errNoOffsets  = errors.New("the records are stored, but not side by side")
	errUnchecked  = fmt.Errorf("other records may be stored under these sequences; look in the topic: %w", kerr.UnknownServerError)
	errUnreadable = fmt.Errorf("the gateway cannot read the stored records to compare them, for which its profile needs the role reader: %w", errUnchecked)
	errOutOfReach = fmt.Errorf("the gateway cannot find the stored records to compare them, since they are trimmed, "+
		"over a million events back, or from before the producer's last few sessions: %w", errUnchecked)
)

// search looks in the log for records that were stored before. An owner's events in a
// lane are in the order of its sequences, so counting them backward is exact.
// Its methods that only ask take a nil search for one that has succeeded.
type search struct {
	topic    string
	lane     int
	count    int
	likeness likeness
	undated  []bool // the gateway dates such a record as it sends it
	sessions sessionIDs
	// The first record is so many of the sessions' events before the end of the last
	// send or, without one, of the lane.
	behind int
	last   *tallylog.Pending

	// These belong to the finder until done closes.
	from, to uint64    // the offsets to read next
	searched uint64    // how many have been read
	round    []sighted // the sessions' events in the present read
	later    []sighted // and in those before it
	offset   uint64
	end      uint64 // is past the last record, even if they are apart
	err      error
	done     chan struct{}
}

type sighted struct {
	offset   uint64
	contents digest
	date     time.Time
	closed   bool // it could not be opened
}

func (s *search) wait(ctx context.Context) error {
	if s == nil {
		return nil
	}
	select {
	case <-s.done:
		return s.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *search) over() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// found returns how many records it is for.
func (s *search) found() int {
	if s == nil {
		return 0
	}
	return s.count
}

// gaveUp reports whether the records cannot be found.
func (s *search) gaveUp() bool { return s != nil && s.over() && errors.Is(s.err, errUnchecked) }

// refuted reports whether other records are stored in their place.
func (s *search) refuted() bool { return s != nil && s.over() && neverStored(s.err) }

// interrupted reports whether it ended by trouble that may pass.
func (s *search) interrupted() bool {
	return s != nil && s.over() && !isStored(s.err) && !errors.As(s.err, new(*kerr.Error))
}

func (s *search) finish(err error) {
	switch {
	case errors.Is(err, tallylog.ErrTrimmed):
		err = errOutOfReach
	case isUnreadable(err):
		err = errUnreadable
	}
	s.err, s.round, s.later = err, nil, nil
	close(s.done)
}

// begin sets where the reading starts.
func (s *search) begin(ctx context.Context, kept tallylog.LaneRange) {
	if s.from = kept.End; s.last != nil {
		positions, err := s.last.Wait(ctx)
		if err != nil {
			s.finish(err)
			return
		}
		s.from = positions[len(positions)-1].Offset + 1
	}
	s.step(kept)
}

func (s *search) see(r *tallylog.Record) {
	if s.from <= r.Offset && r.Offset < s.to && slices.Contains(s.sessions[:], r.Session) {
		s.round = append(s.round, sighted{r.Offset, contentsOf(r.Key, r.Value, r.Headers), r.Timestamp, r.Err != nil})
	}
}

// step ends the search, or moves it to an earlier and longer range.
func (s *search) step(kept tallylog.LaneRange) {
	const fewest = 16
	s.later, s.round = append(s.round, s.later...), nil
	switch {
	case slices.ContainsFunc(s.later, func(e sighted) bool { return e.closed }):
		s.finish(errUnreadable)
	case len(s.later) >= s.behind:
		s.finish(s.judge(s.later[len(s.later)-s.behind:][:s.count]))
	case s.from <= kept.Start || s.searched >= maxSearched:
		s.finish(errOutOfReach)
	default:
		length := min(max(fewest, uint64(s.behind), 3*s.searched), s.from-kept.Start)
		s.from, s.to, s.searched = s.from-length, s.from, s.searched+length
	}
}

func (s *search) judge(found []sighted) error {
	var stored likeness
	for i, e := range found {
		if s.undated[i] {
			e.date = time.Time{}
		}
		stored = stored.then(e.contents, e.date)
	}
	if err := stored.checkRetry(s.likeness); err != nil {
		return err
	}
	if s.offset, s.end = found[0].offset, found[s.count-1].offset+1; s.end != s.offset+uint64(s.count) {
		return errNoOffsets
	}
	return nil
}
