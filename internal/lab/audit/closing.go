package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const (
	stuckKey = "stuck" // which no handler gets past
	// With so many items, a value takes over plainBytes unless it is compressed.
	items, plainBytes = 2000, 64 << 10
	samples           = 300
)

func invoice(id string, items int) []byte {
	value := []byte(id)
	for range items {
		value = fmt.Appendf(value, ", pay %d cents to the clearing house", rand.IntN(1e6))
	}
	return value
}

// closeDay has a participant send compressed events, one of which the members must reject. A cut ends the day, and a group of the participant's
// own works up to it. Retention then overtakes another own group, the participant is removed, and the topic is deleted.
func (e *errand) closeDay(ctx context.Context) error {
	shop, name := &node{part: part{Member: members}}, devnet.MemberName(members)
	allowed := func(c *tallylog.ClusterInfo) bool { return c.Members[members].Allowance.Groups == 2 }
	if err := cmp.Or(e.setUp(ctx, 2), inTurn(ctx, e.enrol(shop), e.proposal(allowed, "member", "allow", name, "--groups", "2"), e.compress)); err != nil {
		return err
	}
	o, err := e.hire("shop", members).openOutbox(ctx)
	if err != nil {
		return err
	}
	key := ""
	o.rows = func(_ *rand.Rand, id string) []tallylog.Event {
		return []tallylog.Event{stamped(e.topic, []byte(cmp.Or(key, id)), invoice(id, items))}
	}
	e.employ(ctx, e.hire("clerk", 0))
	makeOwn := func(group string, flags ...string) step {
		create := func(args ...string) error {
			_ = e.tallylog(append(args, flags...)...) // its description tells
			return e.govern("group", "describe", group)
		}
		return persist(create, "group", "create", group, "--own", "--topic", e.topic, "--profile", clusterDir(e.Dir).MemberProfile(members))
	}
	stopSending := meanwhile(ctx, func(context.Context) { _ = o.send(ctx, 2, 0) }) // the record tells
	end := time.Now().Add(2 * time.Second)
	pause(ctx, 3*time.Second)
	err = inTurn(ctx, makeOwn(name+"/idle"), makeOwn(name+"/day", "--until", end.Format(time.RFC3339Nano)))
	if stopSending(); err != nil {
		return err
	}
	key = stuckKey
	if err := o.send(ctx, 1, 0); err != nil {
		return err
	}
	key, stuck := "", o.last[0]
	err = o.send(ctx, rowsEachTime, 0)
	e.eventually(ctx, "a failing handler stops only its own lane", func(ctx context.Context) bool {
		group, err := e.client.DescribeGroup(ctx, e.topic)
		return err == nil && group.Lanes[1-stuck.Lane].Committed == group.Lanes[1-stuck.Lane].End
	})
	if err := cmp.Or(err, e.bar(ctx, stuck), e.awaitCommitted(ctx, e.client, e.topic)); err != nil {
		return err
	}
	proof, err := prove(ctx, o.client, e.topic, 0, 0)
	kept, unanswered := obtain(ctx, "the topic's size", func(ctx context.Context) (*operator.TopicRetention, error) {
		return operator.Retention(ctx, e.client, e.topic)
	})
	if err := cmp.Or(err, unanswered, e.workAlone(ctx, o.client, name+"/day", Fetched), e.noteCuts(ctx, o.client, end)); err != nil {
		return err
	}
	e.note(Entry{Kind: Retained, Retention: kept})
	if err := e.noteAll(ctx, e.client, received); err != nil {
		return err
	}

	brief := func(c *tallylog.ClusterInfo) bool { return topicOf(c, e.topic).RetentionAge.Duration == time.Second }
	overtake := func(ctx context.Context) error {
		_ = await(ctx, "", func(ctx context.Context) bool { // its worker tells
			group, err := e.client.DescribeGroup(ctx, name+"/idle")
			return err == nil && group.Overtaken
		})
		return cmp.Or(e.workAlone(ctx, o.client, name+"/idle", Trimmed), e.deleteGroup(ctx, e.topic))
	}
	if err := inTurn(ctx, e.proposal(brief, "topic", "update", e.topic, "--retention-age", "1s"), overtake, e.dismiss(shop, "remove")); err != nil {
		return err
	}
	return e.deleteTopic(ctx, proof)
}

func (e *errand) compress(ctx context.Context) error {
	path, lines := filepath.Join(e.Dir, "samples"), []byte(nil)
	for i := range samples {
		lines = fmt.Appendf(lines, "{\"value\":%q}\n", invoice(fmt.Sprint(i), 5))
	}
	packed := func(*tallylog.ClusterInfo) bool {
		return len(blocking.Of(e.client).Cluster().TopicNamed(e.topic).GetDictionary()) > 0
	}
	return cmp.Or(os.WriteFile(path, lines, 0o600), e.configure(ctx, packed, "topic", "dictionary", e.topic, "--samples", path))
}

// bar has the members reject an event.
func (e *errand) bar(ctx context.Context, at tallylog.Position) error {
	e.note(Entry{Kind: Barred, Events: []Event{{Lane: at.Lane, Offset: at.Offset}}})
	propose := e.proposer("group", "reject", e.topic, "--lane", fmt.Sprint(at.Lane), "--offset", fmt.Sprint(at.Offset), "--reason", stuckKey)
	return await(ctx, "an event to be rejected by vote", func(ctx context.Context) bool {
		rejected, err := collect(e.client.Rejected(ctx, tallylog.HistoryFilter{Group: e.topic}))
		return err == nil && (len(rejected) > 0 || propose(ctx) == nil)
	})
}

// workAlone notes what a group's only worker gets, until it has committed all or is overtaken.
func (e *errand) workAlone(ctx context.Context, client *tallylog.Client, group string, kind Kind) error {
	w, err := client.NewWorker(tallylog.WorkerConfig{Group: group}, func(_ context.Context, b tallylog.Batch) error {
		e.note(Entry{Kind: kind, Events: received(b.Events)})
		return nil
	})
	if err != nil {
		return err
	}
	working, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	e.working.Go(func() { stop(w.Run(working)) })
	if err = e.awaitCommitted(working, client, group); errors.Is(context.Cause(working), tallylog.ErrTrimmed) {
		e.note(Entry{Kind: kind, Outcome: Refused})
		return nil
	}
	return err
}

// noteCuts asks two members' clients for the cut at a time, and works it out from the events' dates too.
func (e *errand) noteCuts(ctx context.Context, other *tallylog.Client, at time.Time) error {
	records, err := gather(ctx, other.Read, tallylog.Span{Topic: e.topic, UntilEnd: true})
	dated := make([]uint64, 2)
	for _, r := range records {
		if r.Appended.Before(at) {
			dated[r.Lane]++
		}
	}
	e.note(Entry{Kind: Divided, Ends: dated})
	for _, client := range []*tallylog.Client{e.client, other} {
		cut, unanswered := obtain(ctx, "a cut", func(ctx context.Context) (tallylog.Cut, error) { return client.Cut(ctx, e.topic, at) })
		e.note(Entry{Kind: Divided, Ends: cut.Ends})
		err = cmp.Or(err, unanswered)
	}
	return err
}

// deleteTopic does so beside an open producer, and then renews a proof of its first event.
func (e *errand) deleteTopic(ctx context.Context, proof []byte) error {
	o, err := e.hire("latecomer", 0).openOutbox(ctx)
	if err := cmp.Or(err, e.configure(ctx, func(c *tallylog.ClusterInfo) bool { return topicOf(c, e.topic) == nil }, "topic", "delete", e.topic)); err != nil {
		return err
	}
	e.note(Entry{Kind: Overstepped, Note: "a send to a deleted topic", Outcome: outcomeOf(o.send(ctx, 1, 0))})
	renewed, err := obtain(ctx, "a proof to be renewed", func(ctx context.Context) ([]byte, error) { return e.client.RenewProof(ctx, proof) })
	proved := Entry{Kind: Proved}
	if finding, unsound := e.client.Verify(renewed); unsound == nil {
		proved.Events = received([]tallylog.Record{finding.Event.Record})
	}
	e.note(proved)
	return err
}

// participantsAreNamed: a participant's events keep the promises on appending. They come back whole and in its name, though they are
// stored compressed. So does a proof that is renewed once it has left and the topic, which takes no more, is deleted.
func (j *judge) participantsAreNamed() {
	j.appendsHold()
	j.allRefused(Overstepped)
	for _, e := range j.of[Retained] {
		j.require(e.Retention.KeptBytes < uint64(len(j.log))*plainBytes/2, "%d events that compress well take %d bytes", len(j.log), e.Retention.KeptBytes)
	}
	for _, p := range j.of[Proved] {
		j.require(slices.Equal(p.Events, []Event{{Sum: j.log[position{}]}}), "the renewed proof of the first event shows %v", p.Events)
	}
}

// ownGroupsStop: all cuts for a time are the same, and a group that ends there gets just the events before it. One that
// is idle holds back no retention, and then gets no event.
func (j *judge) ownGroupsStop() {
	got := map[position]uint64{}
	for _, e := range eventsOf(j.of[Fetched]) {
		got[e.position()] = e.Sum
	}
	for _, cut := range j.of[Divided] {
		for at, sum := range j.log {
			j.require(got[at] == sum == (at.offset < lane.At(cut.Ends, at.lane)), "a cut is at %v, and the group that ends there got %v: %t", cut.Ends, at, got[at] == sum)
		}
	}
	j.require(len(j.of[Divided]) > 0 && len(j.of[Trimmed]) > 0, "there was no cut, or no idle group")
	j.allRefused(Trimmed)
}
