package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"

	"github.com/tallyway/tallylog"
)

const (
	nettedTopic   = "netted"
	emitters      = 3
	resultsProved = 5
)

// emitResults has three members pass each event on to a private topic with consume --emit. Their
// workers are killed, frozen and stopped in turn, and the cluster goes through a recovery.
func (e *errand) emitResults(ctx context.Context) error {
	if err := cmp.Or(e.setUp(ctx, 2*emitters), e.createTopic(ctx, nettedTopic, "--lanes", "5", "--readers", "bank-0,bank-1", "--only-from", e.topic)); err != nil {
		return err
	}
	added := e.fill(ctx, nettedTopic, 1, 1)
	e.expect(outcomeOf(added) == Refused, "a topic with only_from takes nothing but results", added)
	u := e.hire("paying", 0)
	u.Rate, u.rows = 200, func(random *rand.Rand, id string) []tallylog.Event {
		return []tallylog.Event{stamped(e.topic, fmt.Append(nil, "account-", random.IntN(50)), []byte(id))}
	}
	stopPaying := meanwhile(ctx, func(ctx context.Context) { _ = u.produce(ctx) }) // the record tells
	defer stopPaying()
	var workers [emitters]pipeline
	start := func(member int) (err error) {
		workers[member], err = e.pipeTallylog(ctx, member, "consume", e.topic, "--group", e.topic, "--exec", "cat", "--emit", nettedTopic, "--key-sep", ":")
		return err
	}
	for _, signal := range []os.Signal{nil, os.Kill, syscall.SIGSTOP, syscall.SIGTERM, os.Kill} {
		if signal == syscall.SIGTERM {
			if err := e.loseAndRecover(ctx); err != nil {
				return err
			}
		}
		for member, w := range workers {
			if signal != nil {
				w.upset(ctx, signal)
			}
			if err := errors.Join(start(member), e.awaitFlow(ctx)); err != nil {
				return err
			}
		}
	}
	stopPaying()
	if _, err := u.openOutbox(ctx); err != nil { // which settles its last sends
		return err
	}
	return inTurn(ctx, func(ctx context.Context) error { return e.awaitCommitted(ctx, u.client, e.topic) },
		func(ctx context.Context) error { return e.noteResults(ctx, u.client) },
		func(ctx context.Context) error { return e.noteAll(ctx, u.client, receivedLines) })
}

// upset ends a command by a signal. One that is frozen first wakes, and has time to send what it had.
func (p pipeline) upset(ctx context.Context, signal os.Signal) {
	if _ = p.Process.Signal(signal); signal == syscall.SIGSTOP { // it may have ended
		pause(ctx, longestFault)
		_ = p.Process.Signal(syscall.SIGCONT)
		pause(ctx, longestFault/5)
		_ = p.Process.Kill()
	}
	_ = p.Wait()
}

func (e *errand) noteResults(ctx context.Context, client *tallylog.Client) error {
	results, err := gather(ctx, client.Read, tallylog.Span{Topic: nettedTopic, UntilEnd: true})
	e.note(Entry{Kind: Emitted, Events: receivedLines(results)})
	for some := range slices.Chunk(results, len(results)/resultsProved+1) {
		file, unproved := prove(ctx, client, nettedTopic, some[0].Lane, some[0].Offset)
		traced := Entry{Kind: Traced, Events: receivedLines(some[:1])}
		if finding, unsound := client.Verify(file); unsound == nil {
			traced.Inputs = finding.Event.Inputs
		}
		e.note(traced)
		err = errors.Join(err, unproved)
	}
	return err
}

// resultsComeOnce: each event has one result, after those of its lane's earlier events, and
// a result's proof names the commit that the ledger has for its event.
func (j *judge) resultsComeOnce() {
	results, next := map[uint64]int{}, map[[2]int]uint64{}
	for _, result := range eventsOf(j.of[Emitted]) {
		if j.require(len(j.places[result.Sum]) == 1, "the result at %v is of no one event", result.position()); len(j.places[result.Sum]) == 1 {
			input := j.places[result.Sum][0]
			way := [2]int{input.lane, result.Lane}
			j.require(input.offset >= next[way], "the result of %v comes after that of offset %d", input, next[way]-1)
			results[result.Sum], next[way] = results[result.Sum]+1, input.offset+1
		}
	}
	for at, sum := range j.log {
		j.require(results[sum] == 1, "the event at %v has %d results", at, results[sum])
	}
	for _, e := range j.of[Traced] {
		in := cmp.Or(e.Inputs, &tallylog.ProvenInputs{})
		within := func(at position) bool { return at.lane == in.Lane && in.From <= at.offset && at.offset < in.To }
		credited := func(c tallylog.LedgerEntry) bool {
			return c.Lane == in.Lane && c.From == in.From && c.To == in.To && c.Worker == in.Worker
		}
		j.require(slices.ContainsFunc(j.places[e.Events[0].Sum], within) && slices.ContainsFunc(j.history.Ledger, credited),
			"the proof of the result at %v names %+v", e.Events[0].position(), *in)
	}
}
