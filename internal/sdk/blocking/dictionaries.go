package blocking

import (
	"context"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/packed"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// Sends wait this long for a topic's dictionary, once, and then go plain until it has come.
	dictionaryWait = time.Second
	// dictionaryRetry follows a question that f+1 brokers did not answer.
	dictionaryRetry = 100 * time.Millisecond
)

// dictionaryName has a number or a hash. A recovery may give a lost number to another dictionary.
type dictionaryName struct {
	era    uint64
	number lane.DictionaryNumber
	hash   [32]byte
}

// shelf has the dictionaries that a client has asked for.
type shelf struct {
	mu    sync.RWMutex
	known map[dictionaryName]*shelved
}

type shelved struct {
	asked      time.Time
	came       chan struct{}
	dictionary *packed.Dictionary // set before came closes, as is err
	err        error
}

// Pack compresses an event's value, if its topic has a dictionary and is not private.
func (c *Conn) Pack(f *lane.Fields) {
	cluster := c.Cluster()
	name := dictionaryName{era: cluster.Era().Serial}
	if copy(name.hash[:], cluster.Topic(f.Lane.Topic).GetDictionary()) == 0 || cluster.Private(f.Lane.Topic) {
		return
	}
	s := c.dictionary(name)
	if left := dictionaryWait - time.Since(s.asked); left > 0 {
		select {
		case <-s.came:
		case <-time.After(left):
		}
	}
	select {
	case <-s.came:
		s.dictionary.Pack(f)
	default:
	}
}

// Unpack returns an event with its plain value. It waits for as long as f+1 brokers are out of reach. Execution
// appends no event that names a dictionary which is not in force, so no writer can make a reader ask in vain.
func (c *Conn) Unpack(ctx context.Context, e lane.Event, seen identity.Position) (lane.Event, error) {
	number, _ := e.Packing()
	if number == 0 {
		return (*packed.Dictionary)(nil).Unpack(e)
	}
	s := c.dictionary(dictionaryName{era: seen.Era.Serial, number: number})
	select {
	case <-s.came:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if s.err == nil {
		return s.dictionary.Unpack(e)
	}
	// A later era is sure to have the same dictionary only if it has kept the event.
	if era := c.Core.Era(); era.Serial > seen.Era.Serial && c.Core.Judge(seen) == identity.Kept {
		return c.Unpack(ctx, e, identity.Position{Era: era, Height: seen.Height})
	}
	return nil, s.err
}

// dictionary starts to fetch one, unless that has been done.
func (c *Conn) dictionary(name dictionaryName) *shelved {
	c.shelf.mu.RLock()
	s := c.shelf.known[name]
	if c.shelf.mu.RUnlock(); s != nil {
		return s
	}
	c.shelf.mu.Lock()
	defer c.shelf.mu.Unlock()
	if s = c.shelf.known[name]; s == nil {
		s = &shelved{asked: time.Now(), came: make(chan struct{})}
		c.shelf.known[name] = s
		go c.fetchDictionary(name, s)
	}
	return s
}

func (c *Conn) fetchDictionary(name dictionaryName, s *shelved) {
	defer close(s.came)
	ctx, query := context.Background(), &wire.Query{Question: &wire.Query_Dictionary{Dictionary: &wire.Dictionary{Number: uint32(name.number), Hash: name.hash[:]}}}
	for ; s.err == nil; time.Sleep(dictionaryRetry) {
		found, err := c.Ask(ctx, query)
		switch d := found.GetAnswer().GetDictionary(); {
		case c.Core.Era().Serial != name.era:
			s.err = client.ErrHistoryLost
		case err == nil:
			s.dictionary = c.Core.Dictionaries.Load(d)
			c.Loop.Post(c.queries.HangUp) // a producer has no other use for the brokers
			return
		default:
			s.err = c.Usable(ctx)
		}
	}
}
