package kafka

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/kafka/consumer"
)

// A consumer whose join is refused may keep its partitions, and fetch them as a reader does while their lanes are another's.
// No answer makes every client let go. So its caller is served nothing of those topics but the lanes that it holds.

const (
	// refusalLasts is how long that goes on after the last refusal or fetch.
	refusalLasts = time.Minute
	maxRefused   = 1024
)

// refusedConsumers is those that may still take lanes for their own. It is safe for concurrent use.
type refusedConsumers struct {
	mu  sync.Mutex
	all []refusedConsumer // the last refused comes last
	// any spares readers the lock while there are none.
	any atomic.Bool
}

type refusedConsumer struct {
	key        consumer.Key // with no id, since it joins under new ones
	connection uint64       // on which it was last refused
	topics     []string
	seen       time.Time
}

// note takes the topics in which a join has left a client with partitions and no worker. If they are none and it
// was not let in, that says nothing of another connection's, which may be a replica with the same client id.
func (r *refusedConsumers) note(key consumer.Key, connection uint64, topics []string, letIn bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = slices.DeleteFunc(r.all, func(one refusedConsumer) bool {
		return one.key == key && (letIn || len(topics) > 0 || one.connection == connection) || time.Since(one.seen) >= refusalLasts
	})
	if len(topics) > 0 {
		r.all = append(slices.Delete(r.all, 0, max(len(r.all)+1-maxRefused, 0)), refusedConsumer{key, connection, topics, time.Now()})
	}
	r.any.Store(len(r.all) > 0)
}

// fetches takes a fetch of a topic, and returns the group of a refused consumer whose it may be.
func (r *refusedConsumers) fetches(caller consumer.Caller, topic string) (group string, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.all {
		if one := &r.all[i]; one.key.Caller == caller && slices.Contains(one.topics, topic) && time.Since(one.seen) < refusalLasts {
			one.seen, group, found = time.Now(), one.key.Group, true
		}
	}
	return group, found
}

// mayBeRefused judges a fetch of a lane that no consumer of its caller's holds.
func (c fetching) mayBeRefused(w wanted) bool {
	if !c.refused.any.Load() || c.isReader(c.fetches.outside[topicLane{w.topic, w.lane}]) {
		return false
	}
	group, found := c.refused.fetches(c.caller(), w.topic.name)
	if found {
		c.explainWait("a client gets no records, since a consumer with its client id was refused and may have kept its partitions: give a reader a client.id of its own",
			"group", group, "topic", w.topic.name)
	}
	return found
}
