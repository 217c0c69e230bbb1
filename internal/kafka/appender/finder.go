package appender

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
)

// finder runs searches. After a crash every lane may have some, so they share their reads.
type finder struct {
	clients *pool.Pool
	wake    chan struct{}

	mu      sync.Mutex
	waiting map[string][]*search // by topic
}

func newFinder(clients *pool.Pool) *finder {
	return &finder{clients: clients, wake: make(chan struct{}, 1), waiting: map[string][]*search{}}
}

func (f *finder) start(s *search) *search {
	f.mu.Lock()
	defer f.mu.Unlock()
	s.done, f.waiting[s.topic] = make(chan struct{}), append(f.waiting[s.topic], s)
	if len(f.wake) == 0 {
		f.wake <- struct{}{}
	}
	return s
}

func (f *finder) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.wake:
		}
		f.mu.Lock()
		waiting := f.waiting
		f.waiting = map[string][]*search{}
		f.mu.Unlock()
		for topic, searches := range waiting {
			err := find(ctx, f.clients.Next(), topic, slices.Clone(searches))
			for _, s := range searches {
				if !s.over() {
					s.finish(err)
				}
			}
		}
	}
}

// find ends every search of a topic, unless it fails.
func find(ctx context.Context, client *tallylog.Client, topic string, searches []*search) error {
	kept, err := client.DescribeTopic(ctx, topic)
	if err != nil {
		return err
	}
	for _, s := range searches {
		s.begin(ctx, kept[s.lane])
	}
	for {
		if searches = slices.DeleteFunc(searches, (*search).over); len(searches) == 0 {
			return nil
		}
		if err := read(ctx, client, topic, searches); err != nil {
			return err
		}
		for _, s := range searches {
			s.step(kept[s.lane])
		}
	}
}

// read shows each search its next range.
func read(ctx context.Context, client *tallylog.Client, topic string, searches []*search) error {
	span, byLane := tallylog.Span{Topic: topic, From: map[int]uint64{}, To: map[int]uint64{}}, map[int][]*search{}
	for _, s := range searches {
		if from, ok := span.From[s.lane]; !ok || s.from < from {
			span.From[s.lane] = s.from
		}
		span.To[s.lane], byLane[s.lane] = max(span.To[s.lane], s.to), append(byLane[s.lane], s)
	}
	span.Lanes = slices.Collect(maps.Keys(byLane))
	for r, err := range client.Read(ctx, span) {
		if err != nil {
			return err
		}
		for _, s := range byLane[r.Lane] {
			s.see(&r)
		}
	}
	return nil
}
