package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/tallyway/tallylog"
)

// model is a plain list of what a script has appended to one topic, in periods.
type model struct {
	topic  string
	events []modelEvent
	// marks has the time at which each period ended.
	marks []time.Time
}

type modelEvent struct {
	seen
	period int
}

// seen is what every way of reading shows of an event. A lost one has no value.
type seen struct {
	Lane   int
	Offset uint64
	Value  string
}

type modelsKey struct{}

type models map[string]*model

func modelOf(ts *testscript.TestScript, topic string) *model {
	all := ts.Value(modelsKey{}).(models)
	if all[topic] == nil {
		all[topic] = &model{topic: topic}
	}
	return all[topic]
}

func dial(ts *testscript.TestScript) *tallylog.Client {
	c, err := tallylog.Dial(context.Background(), ts.Getenv("TALLYLOG_PROFILE"))
	ts.Check(err)
	ts.Defer(func() { _ = c.Close() })
	return c
}

// append-period TOPIC [DOOMED]
//
// appends some events to a topic and its model. Amid them goes one with the value DOOMED, which the script is to lose.
func appendPeriod(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c, m := dial(ts), modelOf(ts, args[0])
	producer, err := c.OpenProducer(ctx, "")
	ts.Check(err)
	send := func(key int, value, shown string) {
		pending, err := producer.Send(ctx, nil, tallylog.Event{Topic: m.topic, Key: fmt.Append(nil, key), Value: []byte(value)})
		ts.Check(err)
		at, err := pending.Wait(ctx)
		ts.Check(err)
		m.events = append(m.events, modelEvent{seen{at[0].Lane, at[0].Offset, shown}, len(m.marks)})
	}
	const keys = 6
	for i := range 2 * keys {
		value := fmt.Sprintf("<Payment><Currency>EUR</Currency><Amount>%d</Amount></Payment>", len(m.events))
		if send(i%keys, value, value); i == 0 && len(args) > 1 {
			send(0, args[1], "")
		}
	}
	m.marks = append(m.marks, time.Now().Truncate(time.Millisecond).Add(2*time.Millisecond)) // Kafka has no finer times
	_, err = c.Cut(ctx, m.topic, m.marks[len(m.marks)-1])
	ts.Check(err)
}

// endAfter returns a lane's end after so many periods.
func (m *model) endAfter(lane, periods int) (end uint64) {
	for _, e := range m.events {
		if e.Lane == lane && e.period < periods {
			end++
		}
	}
	return end
}

type startKind int

const (
	fromOldest startKind = iota
	fromTime
	fromOffset
	fromEnd
)

// bounds says where a read starts and ends. Times are counts of whole periods, and an end of 0 is the lanes' own.
type bounds struct {
	kind       startKind
	start, end int
}

// draw goes through each kind of start with each end, and picks a start that is seldom past that end.
func (m *model) draw(random *rand.Rand, n int) bounds {
	b := bounds{kind: startKind(n % 4), end: n / 4 % (len(m.marks) + 1)}
	periods := cmp.Or(b.end, len(m.marks))
	if b.start = 1 + random.IntN(periods); b.kind != fromTime {
		b.start = random.IntN(int(m.endAfter(0, periods)) + 2)
	}
	return b
}

// want returns a read's events, given how many periods are gone for good, and how many lie before the
// oldest event at hand. It may be refused if it reaches what is gone, and must succeed if not.
func (m *model) want(b bounds, lanes, gone, oldest int) (events []seen, mayFail bool) {
	for lane := range lanes {
		from, to := m.endAfter(lane, oldest), m.endAfter(lane, len(m.marks))
		if b.end > 0 {
			to, mayFail = m.endAfter(lane, b.end), mayFail || b.end <= gone
		}
		switch b.kind {
		case fromOldest:
			mayFail = mayFail || to < from
		case fromTime:
			from, mayFail = m.endAfter(lane, b.start), mayFail || b.start <= gone
		case fromOffset:
			from, mayFail = uint64(b.start), mayFail || uint64(b.start) < m.endAfter(lane, gone)
		case fromEnd:
			from = max(m.endAfter(lane, gone), to-min(to, uint64(b.start)))
		}
		for _, e := range m.events {
			if e.Lane == lane && from <= e.Offset && e.Offset < to {
				events = append(events, e.seen)
			}
		}
	}
	return events, mayFail
}

// reads-agree TOPIC GONE ARCHIVED DRAWS
//
// compares every way of reading with the model, over seeded bounds. The first GONE periods are
// nowhere, and the brokers keep none of the first ARCHIVED. The folder a has all but those that are gone.
func readsAgree(ts *testscript.TestScript, _ bool, args []string) {
	r := newReaders(ts, modelOf(ts, args[0]))
	gone, archived, random := number(ts, args[1]), number(ts, args[2]), rand.New(rand.NewPCG(1, uint64(len(args[0]))))
	given := map[string]int{}
	for n := range number(ts, args[3]) {
		b := r.draw(random, n)
		for _, w := range r.ways() {
			if !slices.Contains(w.starts, b.kind) {
				continue
			}
			oldest := archived
			if w.alone {
				oldest = gone
			}
			want, mayFail := r.want(b, r.lanes, gone, oldest)
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			got, err := w.read(ctx, b)
			cancel()
			slices.SortStableFunc(got, func(a, b seen) int { return a.Lane - b.Lane })
			if w.name == byGroup && b.kind == fromOldest && b.end == oldest {
				// An empty group would seem to have committed every event before its end.
				if err == nil || !strings.Contains(ts.ReadFile("stderr"), "no longer kept") {
					ts.Fatalf("a group whose events have all left the brokers, with %v, gave %v (%v)", r.flags(b), got, err)
				}
			} else if err == nil && !slices.Equal(got, want) || err != nil && !mayFail && !w.mayRefuse(b) {
				ts.Fatalf("%s, with %v, gave\n%v (%v), and the model has\n%v", w.name, r.flags(b), got, err, want)
			}
			given[w.name] += len(got)
		}
	}
	for _, w := range r.ways() {
		if ts.Logf("%s gave %d events", w.name, given[w.name]); given[w.name] == 0 {
			ts.Fatalf("nothing was compared")
		}
	}
}
