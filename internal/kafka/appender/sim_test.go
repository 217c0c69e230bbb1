package appender_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

var seeds = flag.Int("seeds", 8, "how many seeds the gateways' simulation runs")

const (
	simLanes, simGateways, simClients = 3, 3, 8
	faultsFor, faultEvery             = 12 * time.Second, 250 * time.Millisecond
)

// The promises that a run is judged by.
const (
	storedOnce  = "each record is stored at most once, and in its client's order"
	trueOffsets = "an acknowledged offset holds its record"
	wholeBatch  = "a batch is appended whole or not at all"
	answered    = "a client that keeps retrying has every record acknowledged"
)

// sim is real brokers and real sessions on the simulated host, with model Kafka clients.
type sim struct {
	*brokertest.Cluster
	plant     plant
	gateways  []*gateway
	clients   []*kafkaClient
	writers   map[int64]*appender.Writer
	producing bool

	records map[string]*record
	batches map[*record][][]*record // all that were ever made, by their first records
	seen    map[string]int          // Kafka's errors
	broken  map[string]string       // the first breach of each promise
}

// plant is a bug in the gateways.
type plant struct {
	take, answer func(*appender.Run)
}

func (p plant) taking(q *appender.Request)    { each(q, p.take) }
func (p plant) answering(q *appender.Request) { each(q, p.answer) }

func each(q *appender.Request, f func(*appender.Run)) {
	for _, r := range q.Runs {
		if f != nil {
			f(r)
		}
	}
}

func simulate(t *testing.T, seed uint64, bug plant) *sim {
	if testing.Short() {
		t.Skip("it runs on one thread, and is slow under the race detector")
	}
	s := &sim{
		Cluster: brokertest.Start(t, identitytest.New(4, 1).Cheap(), seed), plant: bug, producing: true, writers: map[int64]*appender.Writer{},
		records: map[string]*record{}, batches: map[*record][][]*record{}, seen: map[string]int{}, broken: map[string]string{},
	}
	s.Log = nil
	for n := range simGateways {
		s.gateways = append(s.gateways, s.startGateway(n))
	}
	for n := range simClients {
		s.clients = append(s.clients, s.newClient(n))
	}
	const tick = 10 * time.Millisecond
	began := s.Elapsed()
	for s.producing || slices.ContainsFunc(s.clients, func(c *kafkaClient) bool { return !c.settled() }) {
		if s.producing = s.Elapsed()-began < faultsFor; s.producing && s.Rand().Int64N(int64(faultEvery/tick)) == 0 {
			s.fault()
		}
		for _, c := range s.clients {
			c.tick()
		}
		if s.RunFor(tick); s.Elapsed()-began > faultsFor+time.Minute {
			s.breach(answered, "a minute after the last fault, some have no answer")
			break
		}
	}
	s.RunFor(3 * time.Second) // for what is still on its way
	s.judge(s.read(t))
	return s
}

func (s *sim) read(t *testing.T) (log [simLanes][]lane.Event) {
	core, _ := s.Client(1, identity.Reader)
	var spans []fetch.Span
	core.Submit(&wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}}, time.Minute, func(result *wire.Result, _ error) {
		for number, end := range result.GetTopic().GetEnds() {
			spans = append(spans, fetch.Span{Lane: uint32(number), To: end})
		}
	})
	s.Await("the topic is described", time.Minute, func() bool { return spans != nil })
	reader := fetch.NewReader(core, 1, spans)
	for more := true; more; {
		got := false
		reader.Next(func(batches []fetch.Batch, err error) {
			if got, more = true, len(batches) > 0; err != nil {
				t.Error(err)
			}
			for _, b := range batches {
				for _, e := range b.Events {
					log[b.Lane] = append(log[b.Lane], e.Event)
				}
			}
		})
		s.Await("events come", time.Minute, func() bool { return got })
	}
	return log
}

func (s *sim) breach(promise, format string, args ...any) {
	if s.broken[promise] == "" {
		s.broken[promise] = fmt.Sprintf(format, args...)
	}
}

func (s *sim) judge(log [simLanes][]lane.Event) {
	stored := map[*record]bool{}
	for number, events := range log {
		var all []*record
		latest := map[*kafkaClient]int{}
		for offset, e := range events {
			_, value := e.KeyValue()
			r := s.records[string(value)]
			// What a replaced producer had given up may land behind its successor's records, as in Kafka.
			ordered := !r.client.habit.rebuilds() || r.offset != nil
			if stored[r] || ordered && r.number < latest[r.client] {
				s.breach(storedOnce, "%s is at offset %d of lane %d", value, offset, number)
			}
			if stored[r], all = true, append(all, r); ordered {
				latest[r.client] = r.number
			}
		}
		if at := s.wholeBatches(all); at < len(all) {
			s.breach(wholeBatch, "no batch is at offset %d of lane %d", at, number)
		}
	}
	for _, value := range slices.Sorted(maps.Keys(s.records)) {
		r := s.records[value]
		if r.offset == nil {
			if r.client.habit == persists {
				s.breach(answered, "%s: %v", value, r.failed)
			}
			continue
		}
		const contentsAt = lane.EventOverhead - lane.ContentsOverhead
		if sent, events := r.fields(), log[r.lane]; *r.offset >= uint64(len(events)) || !bytes.Equal(events[*r.offset][contentsAt:], sent.AppendContents(nil)) {
			s.breach(trueOffsets, "%s is not at offset %d", value, *r.offset)
		}
	}
}

// wholeBatches returns how far a lane can be divided into batches that clients made.
func (s *sim) wholeBatches(all []*record) (farthest int) {
	starts := map[int]bool{0: true}
	for at, r := range all {
		for _, b := range s.batches[r] {
			if end := at + len(b); starts[at] && end <= len(all) && slices.Equal(all[at:end], b) {
				starts[end], farthest = true, max(farthest, end)
			}
		}
	}
	return farthest
}

func TestGatewaysKeepEveryPromiseThroughFaults(t *testing.T) {
	sims := make([]map[string]int, *seeds)
	t.Run("seed", func(t *testing.T) {
		for seed := range sims {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				s := simulate(t, uint64(seed), plant{})
				for promise, breach := range s.broken {
					t.Errorf("%s: %s", promise, breach)
				}
				sims[seed] = s.seen
			})
		}
	})
	if slices.ContainsFunc(sims, func(seen map[string]int) bool { return seen == nil }) {
		return // only some seeds were asked for
	}
	for _, err := range []*kerr.Error{kerr.NotEnoughReplicas, kerr.OutOfOrderSequenceNumber, kerr.UnknownServerError} {
		if !slices.ContainsFunc(sims, func(seen map[string]int) bool { return seen[err.Message] > 0 }) {
			t.Errorf("the faults never led to %s", err.Message)
		}
	}
}

func TestASeedOfTheGatewaysSimulationRepeatsExactly(t *testing.T) {
	t.Parallel()
	if first, again := simulate(t, 1, plant{}), simulate(t, 1, plant{}); first.Trace() != again.Trace() {
		t.Error("two runs of one seed differ")
	}
}

func TestEachPromiseOfTheGatewaysIsSeenToBreak(t *testing.T) {
	for promise, bug := range map[string]plant{
		storedOnce:  {take: func(r *appender.Run) { r.Numbering = records.Unnumbered }},
		trueOffsets: {answer: func(r *appender.Run) { r.Offset -= r.Offset % 2 }},
		wholeBatch:  {take: func(r *appender.Run) { r.Numbering, r.Events = records.Unnumbered, r.Events[len(r.Events)-1:] }},
		answered: {answer: func(r *appender.Run) {
			if r.Err != nil {
				r.Err = kerr.OutOfOrderSequenceNumber
			}
		}},
	} {
		t.Run(promise, func(t *testing.T) {
			t.Parallel()
			if s := simulate(t, 1, bug); s.broken[promise] == "" {
				t.Errorf("only these were seen: %v", s.broken)
			}
		})
	}
}
