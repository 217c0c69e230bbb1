package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tallyway/tallylog"
)

var matchedTopics = []string{"orders", "cancellations"}

// matchTopics has a group of two topics meet workers that come and go, a split and a recovery.
func (e *errand) matchTopics(ctx context.Context) error {
	both := matchedTopics[0] + "," + matchedTopics[1]
	for _, topic := range matchedTopics {
		if err := e.createTopic(ctx, topic, "--lanes", strconv.Itoa(unsplitLanes)); err != nil {
			return err
		}
	}
	create := e.proposal(func(c *tallylog.ClusterInfo) bool { return hasGroup(c, e.topic) }, "group", "create", e.topic, "--topic", matchedTopics[0], "--topic", matchedTopics[1], "--members", e.insiders())
	split := e.proposal(func(c *tallylog.ClusterInfo) bool { return topicOf(c, matchedTopics[0]).Lanes == lanes }, "topic", "split", both, "--lanes", strconv.Itoa(lanes))
	u := e.hire("trading", 0)
	u.Rate, u.rows = 200, func(random *rand.Rand, id string) []tallylog.Event {
		return []tallylog.Event{stamped(matchedTopics[random.IntN(2)], fmt.Append(nil, "account-", random.IntN(50)), []byte(id))}
	}
	hired := 0
	relieve := func(ctx context.Context) error {
		w := e.hire(fmt.Sprint("matching-", hired), hired%3)
		w.topics = matchedTopics
		if e.employ(ctx, w); hired >= 2 {
			e.dismissals[hired-2]()
		}
		hired++
		pause(ctx, 2*time.Second)
		return nil
	}
	stopTrading := meanwhile(ctx, func(ctx context.Context) { _ = u.produce(ctx) }) // the record tells
	err := inTurn(ctx, create, lasting(2*time.Second), relieve, relieve, relieve, split, relieve, e.loseAndRecover, relieve, relieve)
	if stopTrading(); err != nil {
		return err
	}
	if _, err := u.openOutbox(ctx); err != nil { // which settles its last sends
		return err
	}
	return errors.Join(e.awaitCommitted(ctx, u.client, e.topic), e.noteDates(ctx, u.client))
}

func (e *errand) noteDates(ctx context.Context, client *tallylog.Client) error {
	for _, topic := range matchedTopics {
		records, err := gather(ctx, client.Read, tallylog.Span{Topic: topic, UntilEnd: true})
		if err != nil {
			return err
		}
		for _, r := range records {
			e.note(Entry{Kind: Dated, Note: topic, Appended: r.Appended.UnixNano(), Events: received([]tallylog.Record{r})})
		}
	}
	e.note(Entry{Kind: Stored})
	return nil
}

// topicsKeepOneOrder: every event of either topic is handled. No call has one before all those of earlier blocks are
// done that were in its lane or had its key, and no owner passes from a later block to an earlier one.
func (j *judge) topicsKeepOneOrder() {
	dates, called, done := map[uint64]int64{}, map[uint64]*Entry{}, map[uint64]*Entry{}
	for d, e := range eventsOf(j.of[Dated]) {
		dates[e.Sum] = d.Appended
	}
	reached := map[tenure]int64{}
	for call, e := range eventsOf(j.of[Handled]) {
		own := tenure{call.Fence.Lane, call.Fence.Epoch}
		j.require(dates[e.Sum] != 0 && dates[e.Sum] >= reached[own], "%v of %d is handled at %+v, after one of %d", e, dates[e.Sum], call.Fence, reached[own])
		if called[e.Sum] = cmp.Or(called[e.Sum], call); call.Outcome == Done {
			done[e.Sum], reached[own] = cmp.Or(done[e.Sum], call), dates[e.Sum]
		}
	}
	byLane, byKey := map[int][]Event{}, map[int][]Event{}
	for _, e := range eventsOf(j.of[Dated]) {
		j.require(done[e.Sum] != nil, "%v is committed, and was never handled", e)
		byLane[e.Lane] = append(byLane[e.Lane], e)
	}
	for _, e := range eventsOf(j.of[Sent]) {
		byKey[e.Lane] = append(byKey[e.Lane], e)
	}
	for _, events := range slices.Concat(slices.Collect(maps.Values(byLane)), slices.Collect(maps.Values(byKey))) {
		events = slices.DeleteFunc(events, func(e Event) bool { return done[e.Sum] == nil })
		slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(dates[a.Sum], dates[b.Sum]) })
		for i := 1; i < len(events); i++ {
			before, call := events[i-1].Sum, called[events[i].Sum]
			together := slices.ContainsFunc(call.Events, func(e Event) bool { return e.Sum == before })
			j.require(together || dates[before] == dates[events[i].Sum] || done[before].At <= call.Began, "%v is handled at %+v, before %v is done", events[i], call.Fence, events[i-1])
		}
	}
}
