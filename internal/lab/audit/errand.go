package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// errand is an operation with a topic and a group of its own, both named after it. Its clients
// run in the conductor, and its entries are kept apart from the rest, so that the same checks can judge them.
type errand struct {
	*run
	diary
	clients []*tallylog.Client
	working sync.WaitGroup
	// dismissals each stop one worker, and wait for it.
	dismissals []func()
}

func asErrand(o Operation, do func(*errand, context.Context) error) func(*run, context.Context) error {
	return func(r *run, ctx context.Context) error {
		e := &errand{run: r, diary: r.diary}
		e.topic = string(o)
		ctx, cancel := context.WithCancel(ctx)
		err := do(e, ctx)
		cancel()
		for _, c := range e.clients {
			_ = c.Close() // it is always nil
		}
		e.working.Wait()
		return err
	}
}

// setUp makes the errand's topic, open to all, and its group.
func (e *errand) setUp(ctx context.Context, lanes int) error {
	return errors.Join(e.createTopic(ctx, e.topic, "--lanes", strconv.Itoa(lanes)), e.createGroup(ctx, e.topic, e.topic))
}

// setUpFor is setUp, and then opens a user's outbox.
func (e *errand) setUpFor(ctx context.Context, u user, lanes int) (*outbox, error) {
	if err := e.setUp(ctx, lanes); err != nil {
		return nil, err
	}
	return u.openOutbox(ctx)
}

// dial returns a client that lasts as long as the errand. That reads only files, and without its own the audit cannot run.
func (e *errand) dial(profile string, options ...tallylog.Option) *tallylog.Client {
	client, err := tallylog.Dial(context.Background(), profile, append(options, tallylog.OnLie(e.run.accuse))...)
	if err != nil {
		panic(err)
	}
	e.clients = append(e.clients, client)
	return client
}

// hire gives a name to a new client of a member.
func (e *errand) hire(name string, member int, options ...tallylog.Option) user {
	u := user{part: part{Role: role(name), Seed: e.Seed}, diary: e.diary, member: devnet.MemberName(member)}
	u.who, u.client = name, e.dial(clusterDir(e.Dir).MemberProfile(member), options...)
	return u
}

// begin runs a user's work or read until it ends or the errand does. The channel is closed then.
func (e *errand) begin(ctx context.Context, u user, do func(user, context.Context) error) <-chan struct{} {
	ended := make(chan struct{})
	e.working.Go(func() {
		defer close(ended)
		u.noteEnd(ctx, do(u, ctx))
	})
	return ended
}

// employ begins a user's work, which ends before the group's history is read.
func (e *errand) employ(ctx context.Context, u user) {
	ctx, stop := context.WithCancel(ctx)
	ended := e.begin(ctx, u, user.work)
	e.dismissals = append(e.dismissals, func() {
		stop()
		<-ended
	})
}

// outbox is one session of a producer whose rows are numbered from 1.
type outbox struct {
	user
	producer *tallylog.Producer
	session  string
	number   uint64
	last     []tallylog.Position // of the last row
}

func (u user) openOutbox(ctx context.Context) (*outbox, error) {
	return obtain(ctx, u.who+" to open", func(ctx context.Context) (*outbox, error) {
		p, opened, err := u.open(ctx)
		return &outbox{user: u, producer: p, session: opened.Session, number: opened.Number}, err
	})
}

// send makes rows of one event each, padded by so many bytes, unless the user makes its own. It waits for their outcomes, and returns the last one's.
func (o *outbox) send(ctx context.Context, rows, padding int) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var queue []awaited
	for range rows {
		o.number++
		value := append(fmt.Append(nil, o.session, "#", o.number), make([]byte, padding)...)
		events := []tallylog.Event{stamped(o.topic, fmt.Append(nil, "account-", o.number), value)}
		if o.rows != nil {
			events = o.rows(nil, string(value))
		}
		pending, err := o.sendRow(ctx, o.producer, o.session, o.number, events)
		if err != nil {
			return err
		}
		queue = append(queue, awaited{o.number, pending})
	}
	for _, a := range queue {
		o.last, err = a.pending.Wait(ctx)
		o.answer(o.session, a.number, o.last, err)
	}
	return err
}

// awaitCommitted waits for a group to have committed all that its topic has.
func (r *run) awaitCommitted(ctx context.Context, client *tallylog.Client, group string) error {
	return await(ctx, group+" to commit every event", func(ctx context.Context) bool {
		info, err := client.DescribeGroup(ctx, group)
		return err == nil && reached(info, info)
	})
}

// noteLog notes what topics hold, from offset 0 on, as one log. They must use different lanes. What retention has taken is left out.
func (e *errand) noteLog(ctx context.Context, client *tallylog.Client, sums func([]tallylog.Record) []Event, topics ...string) error {
	stored := Entry{Kind: Stored, Brokers: indexes(e.nodes[broker])}
	for _, topic := range topics {
		records, err := gather(ctx, client.Read, tallylog.Span{Topic: topic, UntilEnd: true})
		if err != nil {
			return err
		}
		stored.Events = append(stored.Events, sums(records)...)
	}
	e.note(stored)
	return nil
}

// noteAll stops the workers, so that they are granted nothing later, and then notes the topic's log and the group's history.
func (e *errand) noteAll(ctx context.Context, client *tallylog.Client, sums func([]tallylog.Record) []Event) error {
	for _, dismiss := range e.dismissals {
		dismiss()
	}
	history, err := obtain(ctx, "the group's history", func(ctx context.Context) (Entry, error) { return historyOf(ctx, client, e.topic) })
	if err != nil {
		return err
	}
	e.note(history)
	return e.noteLog(ctx, client, sums, e.topic)
}

// appendsHold holds an errand's log to the promises on appending.
func (j *judge) appendsHold() {
	j.acknowledgedIsStored()
	j.storedOnceInOrder()
	j.exactCursor()
	j.onlyWhatWasSent()
	j.refusedIsFinal()
	j.oneOrder()
}

// hasNoted reports whether one of the errand's clients has noted such an entry.
func (e *errand) hasNoted(wanted func(Entry) bool) bool {
	entries, _ := loadDiary(e.file.Name(), fmt.Sprintf(`"Errand":%q`, e.topic)) // then it has not
	return slices.ContainsFunc(entries, wanted)
}
