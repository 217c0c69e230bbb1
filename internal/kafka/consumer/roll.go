package consumer

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/kafka/kept"
)

// maxRoll leaves room for three times as many that are gone as a gateway takes consumers.
const maxRoll = 4 * maxConsumers

// entry is a client that was let into a group, and may still take itself for a member.
type entry struct {
	Caller    string // its digest
	Group, ID string
	Timeout   time.Duration
	// Lapses says that once its timeout has passed, the client has let go of its lanes or is dialling to send a heartbeat.
	Lapses bool
	Ended  time.Time `json:",omitzero"` // is no earlier than its last heartbeat
	// Overdue says that it may have left only because its program was slow to poll. It is done, but may come back with old answers.
	Overdue bool `json:",omitzero"`

	consumer *Consumer // nil if an earlier process let it in
	// displaced is the entry whose place it took. That counts only once it has had an assignment, since its client may never get the answer.
	displaced *entry
	// successor says that it has taken another's place, as it can only once.
	successor bool
	// done says that it has left, though it was no member by then. Such a client often joins next, and must not take another's place.
	done bool
}

func (e *entry) gone() bool { return e.consumer == nil || e.consumer.left.Load() }

// lapsed reports whether its client, if it still runs, needs no more than any probation gives it.
func (e *entry) lapsed() bool {
	return e.Lapses && !e.Ended.IsZero() && time.Since(e.Ended) > e.Timeout
}

// roll lists a client from its join until it says that it leaves, it lapses, or another with its Caller joins in its place. It
// outlasts the gateway, since a fetch does not show that its client has yet to hear of a restart. It is safe for concurrent use.
type roll struct {
	mu      sync.Mutex
	file    kept.File[[]*entry]
	entries []*entry // oldest first
}

func (c Caller) digest() string { return digest(c.Origin, c.ClientID) }

// digest stands for two names that a client chose, which may be long.
func digest(first, second string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %q", first, second)))
}

// recall reads the members of earlier processes.
func (r *roll) recall(path string) (err error) {
	r.file, r.entries, err = kept.Open[[]*entry](path)
	r.entries = slices.DeleteFunc(r.entries, func(e *entry) bool { return e == nil })
	for _, e := range r.entries {
		e.done = e.Overdue
		if e.Ended.IsZero() || e.Ended.After(time.Now()) {
			e.Ended = time.Now()
		}
	}
	return err
}

// save needs the lock.
func (r *roll) save() error {
	return r.file.Save(slices.DeleteFunc(slices.Clone(r.entries), func(e *entry) bool { return e.done && !e.Overdue }))
}

// dropFirst needs the lock.
func (r *roll) dropFirst(match func(*entry) bool) (dropped *entry) {
	if i := slices.IndexFunc(r.entries, match); i >= 0 {
		dropped = r.entries[i]
		r.entries = slices.Delete(r.entries, i, i+1)
	}
	return dropped
}

// standsFor returns the entry of the client that may know of lanes, which is nil if there is none. It needs the roll's lock.
func (e *entry) standsFor() *entry {
	if e.consumer != nil && e.consumer.confirmed.Load() == nil {
		return e.displaced
	}
	e.displaced = nil
	return e
}

// enter must succeed before a consumer's client is told that it has joined.
func (r *roll) enter(c *Consumer) error {
	next := &entry{Caller: c.digest(), Group: c.Group, ID: c.ID, Timeout: c.Timeout, Lapses: c.Lapses, consumer: c}
	alike := func(e *entry) bool { return e.Caller == next.Caller && e.Group == next.Group && e.gone() }
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, match := range []func(*entry) bool{
		func(e *entry) bool { return e.Group == next.Group && e.ID == next.ID },
		func(e *entry) bool { return alike(e) && e.done },
		alike,
	} {
		if old := r.dropFirst(match); old != nil {
			next.successor, next.displaced = true, old.standsFor()
			break
		}
	}
	if len(r.entries) >= maxRoll {
		r.dropFirst((*entry).gone)
	}
	r.entries = append(r.entries, next)
	return r.save()
}

// end notes that a consumer has ended. Its client may not know that, unless it never had an assignment. A client
// that is started again at once joins before its old membership ends.
func (r *roll) end(c *Consumer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := slices.IndexFunc(r.entries, func(e *entry) bool { return e.consumer == c })
	if at < 0 {
		return
	}
	own := r.entries[at]
	own.Ended = cmp.Or(c.parted.heard, time.Now())
	if r.entries[at] = own.standsFor(); r.entries[at] == nil || r.succeed(c) {
		r.entries = slices.Delete(r.entries, at, at+1)
	}
	_ = r.save() // one entry too many only makes readers wait
}

// succeed gives a consumer's place to one like it that has joined since it was last heard, if there is any. It needs the lock.
func (r *roll) succeed(c *Consumer) bool {
	heard := cmp.Or(c.confirmed.Load(), &c.joined)
	for _, e := range r.entries {
		if !e.successor && !e.gone() && e.consumer.Caller == c.Caller && e.Group == c.Group && e.consumer.joined.After(*heard) {
			e.successor = true
			return true
		}
	}
	return false
}

// Farewell notes that a client says that it leaves a group, whether or not it is still a member.
func (r *Registry) Farewell(group, id string) {
	r.mu.RLock()
	c := r.consumers[consumerKey{group, id}]
	r.mu.RUnlock()
	overdue := c != nil && c.overdue()
	r.roll.mu.Lock()
	defer r.roll.mu.Unlock()
	i := slices.IndexFunc(r.roll.entries, func(e *entry) bool { return e.Group == group && e.ID == id && !e.done })
	if i < 0 {
		return
	}
	if e := r.roll.entries[i]; e.gone() || overdue {
		e.done, e.Overdue = true, overdue
	} else {
		r.roll.entries = slices.Delete(r.roll.entries, i, i+1)
	}
	_ = r.roll.save() // as in end
}

// lists reports whether links like a member's still wait for it, or have until it said that it leaves.
func (r *roll) lists(caller Caller, group, id string) bool {
	digest := caller.digest()
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.entries, func(e *entry) bool { return e.Caller == digest && e.Group == group && e.ID == id })
}

// inherits reports whether a client like a caller was let into a group by an earlier process, and may not have joined since.
func (r *roll) inherits(caller Caller, group string) bool {
	digest := caller.digest()
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.entries, func(e *entry) bool { return e.Caller == digest && e.Group == group && e.consumer == nil })
}

// unheard returns the clients of some groups, with a caller's digest, that have not shown since some time that they know
// which lanes they have.
func (r *roll) unheard(caller string, groups []string, since time.Time) (found []*entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.entries {
		if e.Caller != caller || e.done || !slices.Contains(groups, e.Group) {
			continue
		}
		if e.lapsed() {
			e.done = true
			_ = r.save() // as in end
			continue
		}
		if e.gone() {
			found = append(found, e)
		} else if heard := e.consumer.confirmed.Load(); e.consumer.joining.Load() || heard == nil || heard.Before(since) {
			found = append(found, e)
		}
	}
	return found
}
