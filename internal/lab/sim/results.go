package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

const (
	// In one seed of resultsEvery, the workers emit.
	resultsEvery = 3
	resultsName  = "results"
	resultFormat = "offset %d in epoch %d"
)

// planResults draws nothing. Where few events have a result, commits with results race with those without.
func (r *run) planResults() {
	if p, seed := &r.plan, r.result.Seed; seed%resultsEvery == 1 && p.rules >= identity.FifthRules && p.topics == nil && p.flood == nil {
		p.resultEvery = 1 + seed%2*3
	}
}

// addResultsTopic gives each lane's results a lane of their own. A group with no worker keeps them all.
func (p *plan) addResultsTopic(c *wire.Cluster) {
	if id, all := uint32(len(c.Topics)+1), c.Groups[0].Members; p.resultEvery > 0 {
		c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: resultsName, Lanes: p.lanes, Writers: all, Readers: all, OnlyFrom: []byte(identitytest.Group)})
		c.Groups = append(c.Groups, &wire.Group{Name: resultsName, Topic: id, Members: all})
	}
}

// attempt is the handling of one event in one epoch.
type attempt struct {
	lane          uint32
	offset, epoch uint64
}

func (r *run) resultOf(h attempt) lane.Fields {
	topic := r.keys.Cluster.TopicNamed(resultsName)
	return lane.Fields{Lane: lane.ID{Topic: wire.TopicID(topic.Id), Number: h.lane % topic.Lanes}, Timestamp: int64(h.lane), Value: fmt.Appendf(nil, resultFormat, h.offset, h.epoch)}
}

// results is what handlers emitted, and what the ledger says of it.
type results struct {
	emitted  map[attempt]bool
	rejected map[attempt]bool // in any epoch
	credits  []*wire.GroupRecord
}

// withResults adds them to a call's outcome, if the plan has any.
func (r *run) withResults(call worker.Call, outcome error) error {
	if rejection, is := outcome.(*worker.Rejection); is { //nolint:errorlint // it is never wrapped
		r.results.rejected[attempt{lane: call.Lane, offset: rejection.Offset}] = true
	}
	if outcome != nil || r.plan.resultEvery == 0 {
		return outcome
	}
	handled := worker.Handled{Events: len(call.Events)}
	for i := range uint64(len(call.Events)) {
		if h := (attempt{call.Lane, call.Offset + i, call.Epoch}); h.offset%r.plan.resultEvery == 0 {
			result := r.resultOf(h)
			r.results.emitted[h] = true
			handled.Results.Events = append(handled.Results.Events, result)
			handled.Results.Bytes += lane.EventOverhead + result.Size()
		}
	}
	return handled
}

// emitAgainLater may have a lane's owner send, behind its own back, a second result for an event that is committed.
func (w *groupWorker) emitAgainLater(l *worker.Lane) {
	r, c := w.run, w.client
	if r.plan.resultEvery == 0 || r.rand.IntN(4) > 0 {
		return
	}
	c.Loop.After(between(r.rand, 200*time.Millisecond, 3*time.Second), func() {
		producer.Open(producer.Config{Client: c, Encrypts: true}, requestDeadline, func(p *producer.Producer, err error) {
			if err != nil || l.Committed() == 0 {
				return
			}
			h := attempt{l.Number, l.Committed() - 1, l.Epoch}
			commit := &wire.Commit{Worker: uint64(l.Worker), Lanes: []*wire.LaneCommit{{Lane: h.lane, Epoch: h.epoch, Offset: h.offset + 1}}}
			commit.Emission = wire.Encode(&wire.Emission{
				Session: uint64(p.Session()), Group: identitytest.Group, Topic: uint32(identitytest.TopicID), From: []uint64{h.offset}, Results: []uint32{1},
			})
			request := &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}}}
			if signed, err := c.Credential.SignRequest(c.Trust.Cluster(), request); err == nil {
				r.result.Fired["second result"]++
				_, _, _ = p.AddCommit(wire.Encode(signed.Signed), []lane.Fields{r.resultOf(h)})
			}
		})
	})
}

// readResults returns all that the topic of results has, with each lane's in order.
func (r *run) readResults() (all []attempt) {
	c := r.observer.client
	topic, ends := wire.TopicID(r.keys.Cluster.TopicNamed(resultsName).Id), []uint64(nil)
	c.Submit(describeTopic(topic), calmLimit, func(result *wire.Result, _ error) { ends = result.GetTopic().GetEnds() })
	read := make([]uint64, r.plan.lanes)
	fetcher := r.follow(c, topic, func(number uint32, _ uint64, events []fetch.Event) {
		for _, e := range events {
			h := attempt{lane: uint32(e.Event.Timestamp())}
			_, value := e.Event.KeyValue()
			_, _ = fmt.Sscanf(string(value), resultFormat, &h.offset, &h.epoch) // anything else was never emitted
			all, read[number] = append(all, h), read[number]+1
		}
	}, func(err error) { r.violate(Progress, "reading the results: %v", client.Cause(err)) })
	defer fetcher.Close()
	for number := range r.plan.lanes {
		fetcher.Open(fetch.SoleStrand(number), 0, 0)
	}
	if !r.runUntil(calmLimit, func() bool { return slices.Equal(read, ends) }) {
		r.violate(Progress, "the results end at %v, and are read up to %v", ends, read)
	}
	return all
}

// judgeResults follows the commit of every event.
func (r *run) judgeResults() {
	if r.plan.resultEvery == 0 || r.failed() {
		return
	}
	epochs, next := map[attempt]uint64{}, map[uint32]uint64{}
	for _, h := range r.readResults() {
		if r.result.Fired["result"]++; !r.results.emitted[h] || h.offset < next[h.lane] {
			r.violate(check.EmittedOnce, "the result of %+v was never emitted, is doubled or is out of order", h)
		}
		epochs[attempt{lane: h.lane, offset: h.offset}], next[h.lane] = h.epoch, h.offset+1
	}
	for number, events := range r.delivered {
		for _, offset := range slices.Sorted(maps.Keys(events)) {
			if event := (attempt{lane: uint32(number), offset: offset}); offset%r.plan.resultEvery == 0 && epochs[event] == 0 && !r.results.rejected[event] {
				r.violate(check.EmittedOnce, "lane %d: offset %d is committed, and has no result", number, offset)
			}
		}
	}
	for _, c := range r.results.credits {
		for offset := c.From; offset < c.To; offset++ {
			emitted := r.results.emitted[attempt{c.Lane, offset, c.Epoch}]
			if epoch := epochs[attempt{lane: c.Lane, offset: offset}]; emitted && epoch != c.Epoch || !emitted && epoch != 0 {
				r.violate(check.EmittedOnce, "lane %d: offset %d was committed in epoch %d, and its result is of epoch %d", c.Lane, offset, c.Epoch, epoch)
			}
		}
	}
}
