package consumer

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/kept"
)

// seat is a caller's place in one lane of a group.
type seat struct {
	Caller, Group string // digests, the second of the group and topic
	Lane          int
}

func seatAt(p place, group string) seat {
	return seat{p.caller.digest(), digest(group, p.topic), p.lane}
}

// bar is one entry of the file.
type bar struct {
	seat
	Offsets tallylog.Gap
}

// barred is the events that went with no epoch to a client which took itself for a member. Its program may have
// skipped one, and may try to commit it for ever, while its client fetches it again with the epoch. So no commit of that
// caller may end among them. One that goes beyond shows that the program has had them again, as far as
// Grant.Ration can tell. It is safe for concurrent use.
type barred struct {
	mu      sync.Mutex
	file    kept.File[[]bar]
	offsets *simplelru.LRU[seat, tallylog.Gap]
	unsaved bool
}

func newBarred() *barred {
	offsets, _ := simplelru.NewLRU[seat, tallylog.Gap](maxPositions, nil) // it fails only for no size
	return &barred{offsets: offsets}
}

func (b *barred) recall(path string) error {
	file, bars, err := kept.Open[[]bar](path)
	b.file = file
	for _, bar := range bars {
		b.offsets.Add(bar.seat, bar.Offsets)
	}
	return err
}

// spanning returns the least range that covers two, of which either may be zero.
func spanning(a, b tallylog.Gap) tallylog.Gap {
	if a.To == 0 || b.To == 0 {
		return cmp.Or(a, b)
	}
	return tallylog.Gap{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// add bars some offsets, which may be none. The caller must then save.
func (b *barred) add(p place, group string, offsets tallylog.Gap) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := seatAt(p, group)
	if old, _ := b.offsets.Peek(s); spanning(old, offsets) != old {
		b.offsets.Add(s, spanning(old, offsets))
		b.unsaved = true
	}
}

// save returns once all that has been added is on disk.
func (b *barred) save() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.unsaved {
		return nil
	}
	var bars []bar
	for _, s := range b.offsets.Keys() {
		offsets, _ := b.offsets.Peek(s)
		bars = append(bars, bar{s, offsets})
	}
	err := b.file.Save(bars)
	b.unsaved = err != nil
	return err
}

// check returns the refusal of a commit, if any. It lifts a bar that the group has passed.
func (b *barred) check(g *Grant, commit uint64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.offsets.Len() == 0 {
		return nil
	}
	s, committed := seatAt(g.place, g.consumer.Group), g.lane.Committed()
	switch offsets, ok := b.offsets.Peek(s); {
	case ok && offsets.To <= committed:
		b.unsaved = b.offsets.Remove(s) // it need not wait for the disk
	case max(offsets.From, committed) < commit && commit <= offsets.To:
		return fmt.Errorf("a consumer with this client id and host got offsets %d to %d of lane %d with no epoch, and may have skipped them. "+
			"It can commit once it has handled a later event, or start it again with another client.id: %w", offsets.From, offsets.To-1, g.place.lane, kerr.PolicyViolation)
	}
	return nil
}
