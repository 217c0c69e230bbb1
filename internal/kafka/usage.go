package kafka

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/kept"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// usage is the topics whose offsets clients have been told, by this process or an earlier one. Of an earlier one's
// offsets it knows only that they were stored before this one began. If a recovery may have given that
// time up, the topic is refused to all clients until an orderly stop. It is safe for concurrent use.
type usage struct {
	mu   sync.Mutex
	file kept.File[map[string]uint64]
	// terms has, for each topic, the last recovery that is known to have cost its clients nothing. It is as on disk.
	terms     map[string]uint64
	inherited []string // the topics of earlier processes
	began     *moment
	refused   map[string]error
	bereft    map[string]bool // the topics in which this process's producers have lost records
}

// recall reads what earlier processes have noted.
func (c *catalog) recall(path string) error {
	file, terms, err := kept.Open[map[string]uint64](path)
	c.usage = &usage{file: file, terms: terms, inherited: slices.Collect(maps.Keys(terms)), refused: map[string]error{}, bereft: map[string]bool{}}
	if len(terms) > 0 {
		c.usage.began = c.soon()
	}
	return err
}

// advance saves a term for some topics. It needs the lock.
func (u *usage) advance(names []string, term uint64) error {
	if len(names) == 0 {
		return nil
	}
	terms := map[string]uint64{}
	maps.Copy(terms, u.terms)
	for _, name := range names {
		terms[name] = term
	}
	if err := u.file.Save(terms); err != nil {
		return err
	}
	u.terms = terms
	return nil
}

// use must succeed before a client is told any offset of a topic.
func (c *catalog) use(t *topic) (err error) {
	if t.used.Load() {
		return nil
	}
	u := c.usage
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, listed := u.terms[t.name]; listed {
		err = u.refused[t.name]
	} else {
		err = u.advance([]string{t.name}, t.recovery)
	}
	t.used.Store(err == nil)
	return err
}

// settleUsage judges the recoveries up to a term. It must come after settle, and before any topic of that history is known.
func (c *catalog) settleUsage(term uint64) {
	u, recoveries := c.usage, blocking.Of(c.client).Core.KnownRecoveries()
	u.mu.Lock()
	defer u.mu.Unlock()
	var unharmed []string
	for _, name := range u.behind(term) {
		switch {
		case u.refused[name] != nil:
		case slices.Contains(u.inherited, name) && (u.began.height.Load() == 0 || recoveries.MayHaveReplaced(u.terms[name], u.began.height.Load())):
			u.refused[name] = fmt.Errorf("%w: a recovery may have given up events of topic %q that clients had before this gateway started. "+
				"Stop its consumers and producers, compare what they handled and sent last with the log, and then restart the gateway", tallylog.ErrHistoryLost, name)
			c.log.Error("refusing a topic to consumers and producers", "error", u.refused[name])
		case !c.last(name).lostToConsumers() && !u.bereft[name]:
			unharmed = append(unharmed, name)
		}
	}
	if err := u.advance(unharmed, term); err != nil {
		c.log.Warn("cannot note that a recovery lost nothing, so a restart may refuse topics", "error", err)
	}
}

// noteLoss keeps settleUsage from taking a topic for unharmed.
func (u *usage) noteLoss(name string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bereft[name] = true
}

// behind lists the topics that a term is new to. It needs the lock.
func (u *usage) behind(term uint64) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(u.terms)), func(name string) bool { return u.terms[name] >= term })
}

// liftRefusals is for an orderly stop, which is the operator's word that the clients have been seen to. A crash is not.
func (c *catalog) liftRefusals() {
	u, term := c.usage, c.recovery.Load()
	u.mu.Lock()
	defer u.mu.Unlock()
	if err := u.advance(u.behind(term), term); err != nil {
		c.log.Error("the refused topics will be refused again", "error", err)
	}
}
