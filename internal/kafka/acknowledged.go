package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
)

// maxAcknowledged bounds the pairs of writer and topic that are remembered.
const maxAcknowledged = 1 << 16

var errSessionLost = fmt.Errorf("a recovery came while the batch was on its way: %w", kerr.RequestTimedOut)

// writer is all that shows which producer sent a batch: its id if it is idempotent, and otherwise where it called from.
type writer struct {
	producer int64 // or -1
	consumer.Caller
	connection uint64 // or 0 for all that have closed, whose producers may come back on any other
	topic      string
}

// anywhere returns the writer whatever its connection.
func (w writer) anywhere() writer {
	w.connection = 0
	return w
}

// who is for a message.
func (w writer) who() string {
	if w.producer >= 0 {
		return fmt.Sprintf("producer id %d", w.producer)
	}
	return fmt.Sprintf("client id %.64q", w.ClientID)
}

// remedy says what ends the reports of a writer's loss.
func (w writer) remedy() string {
	if w.producer >= 0 {
		return "start a new producer"
	}
	return "give it another client id or restart the gateway"
}

// tally is what a writer was told is stored, between two recoveries.
type tally struct {
	reach
	topic uint32
	term  uint64
}

// acknowledged finds out which producers lost records in a recovery.
// Sessions cannot tell, since some are shared and idle ones close. It is safe for concurrent use.
type acknowledged struct {
	catalog *catalog
	lost    *losses
	mu      sync.Mutex
	open    map[uint64]map[writer]bool // by connection
	told    *simplelru.LRU[writer, []*tally]
}

func newAcknowledged(c *catalog) *acknowledged {
	a := &acknowledged{catalog: c, lost: newLosses(), open: map[uint64]map[writer]bool{}}
	a.told, _ = simplelru.NewLRU(maxAcknowledged, func(w writer, _ []*tally) { delete(a.open[w.connection], w) }) // it fails only for no size
	return a
}

// begin and end enclose a connection's life.
func (a *acknowledged) begin(connection uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open[connection] = map[writer]bool{}
}

func (a *acknowledged) end(connection uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	writers := a.open[connection]
	delete(a.open, connection)
	for w := range writers {
		tallies, _ := a.told.Peek(w)
		a.told.Remove(w)
		for _, s := range tallies {
			a.add(w, s)
		}
	}
}

// add merges a tally into a writer's. It needs the lock.
func (a *acknowledged) add(w writer, s *tally) {
	if open := a.open[w.connection]; open != nil {
		open[w] = true
	} else {
		w.connection = 0
	}
	tallies, _ := a.told.Get(w)
	i := slices.IndexFunc(tallies, func(other *tally) bool { return other.topic == s.topic && other.term == s.term })
	if i < 0 {
		a.told.Add(w, append(tallies, s))
		return
	}
	tallies[i].cover(s.reach)
}

// excuse returns the error to answer a batch with, given that of its session.
func (a *acknowledged) excuse(ctx context.Context, err error) error {
	if errors.Is(err, tallylog.ErrHistoryLost) {
		// The loss may be another producer's. The retry is checked, once the catalog has followed the recovery.
		if _, unasked := a.catalog.info.since(ctx, time.Now()); unasked != nil || a.catalog.recovery.Load() > 0 {
			return errSessionLost
		}
	}
	return err
}

// tell must succeed just before a writer is told where its batch is stored.
// It fails unless every later recovery that the gateway has heard of kept the batch.
func (a *acknowledged) tell(ctx context.Context, w writer, t *topic, lane int32, stored appender.Receipt) error {
	s := &tally{reach{}, t.number, max(t.recovery, stored.Recovery())}
	s.raise(uint32(lane), stored.End(), a.catalog.soon)
	for !a.addIfCurrent(w, s) {
		now, err := a.catalog.lane(ctx, t.name, lane)
		if err != nil {
			return errSessionLost
		}
		if how, err := a.catalog.lostOf(ctx, s.reach, s.topic, s.term, now); how != "" || err != nil {
			return errSessionLost
		}
		s.term = now.recovery
	}
	return nil
}

// addIfCurrent adds a tally unless a recovery has come since, whose survey may be over.
func (a *acknowledged) addIfCurrent(w writer, s *tally) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	current := s.term >= a.catalog.clients.Recovery()
	if current {
		a.add(w, s)
	}
	return current
}

// checkLoss returns a [lossReport] if a recovery gave up what a writer may have been told is stored, and this connection has yet to hear of it.
func (c *conn) checkLoss(ctx context.Context, w writer, now *topic, at batchPlace) error {
	a := c.acknowledged
	for _, w := range []writer{w, w.anywhere()} {
		for s := a.older(w, now.recovery); s != nil; s = a.older(w, now.recovery) {
			how, err := a.catalog.lostOf(ctx, s.reach, s.topic, s.term, now)
			if err != nil {
				return err
			}
			if how != "" {
				lost := fmt.Errorf("%w: a producer of topic %q with %s %s. Compare what it sent last with the log, and then %s",
					tallylog.ErrHistoryLost, w.topic, w.who(), how, w.remedy())
				a.catalog.log.Error("acknowledged records are lost", "from", w.Origin, "error", lost)
				a.lost.add(w, c.accepted.Load(), now.recovery, lost)
			}
			a.settle(w, s, now.recovery, how == "")
		}
	}
	return a.lost.due(w, at, c.number, &c.reported)
}

// lostSince reports whether a recovery that came after a batch was checked may have cost its writer an earlier record.
func (c *conn) lostSince(ctx context.Context, w writer, checked *topic, at batchPlace) bool {
	if c.acknowledged.catalog.clients.Recovery() <= checked.recovery {
		return false
	}
	now, err := c.acknowledged.catalog.lane(ctx, checked.name, at.lane)
	return err != nil || c.checkLoss(ctx, w, now, at) != nil
}

// older returns a copy of one of a writer's tallies from before a recovery, or nil. The tally stays, so that no other connection passes meanwhile.
func (a *acknowledged) older(w writer, term uint64) *tally {
	a.mu.Lock()
	defer a.mu.Unlock()
	tallies, _ := a.told.Peek(w)
	for _, s := range tallies {
		if s.term < term {
			return &tally{s.clone(), s.topic, s.term}
		}
	}
	return nil
}

// settle removes a tally that has been checked, unless it has grown since. One that was kept goes on in a later term.
func (a *acknowledged) settle(w writer, checked *tally, term uint64, kept bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	tallies, ok := a.told.Peek(w)
	if !ok {
		return
	}
	a.told.Add(w, slices.DeleteFunc(tallies, func(s *tally) bool {
		return s.topic == checked.topic && s.term == checked.term && maps.Equal(s.ends, checked.ends)
	}))
	if checked.term = term; kept {
		a.add(w, checked)
	}
}

// survey finds the topics in which the recoveries up to a term cost any writer a record, without waiting for
// its next batch. The operator thus hears of it, and so does the next process if this one is killed.
func (a *acknowledged) survey(ctx context.Context, now map[string]*topic, term uint64) error {
	for of, r := range a.before(term) {
		how, err := a.catalog.lostOf(ctx, *r, of.number, of.term, now[of.name])
		if err != nil {
			return err
		}
		if how != "" {
			a.catalog.log.Error("acknowledged records are lost", "error", fmt.Errorf(
				"%w: producers of topic %q %s. Compare what they sent last with the log before you restart the gateway", tallylog.ErrHistoryLost, of.name, how))
			a.catalog.usage.noteLoss(of.name)
		}
	}
	return nil
}

// era is a topic between two recoveries.
type era struct {
	name   string
	number uint32
	term   uint64
}

// before merges all writers' tallies from before a recovery.
func (a *acknowledged) before(term uint64) map[era]*reach {
	a.mu.Lock()
	defer a.mu.Unlock()
	merged := map[era]*reach{}
	for _, w := range a.told.Keys() {
		tallies, _ := a.told.Peek(w)
		for _, s := range tallies {
			if of := (era{w.topic, s.topic, s.term}); s.term < term {
				merged[of] = cmp.Or(merged[of], &reach{})
				merged[of].cover(s.reach)
			}
		}
	}
	return merged
}
