package audit

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
)

const rowsEachTime = 20

// changeReaders sends to a private topic whose group has no worker, while a newcomer takes another reader's place, is banned,
// is let back and gets a new key. The newcomer's worker then starts first, though it can open only some of the backlog.
func (e *errand) changeReaders(ctx context.Context) error {
	const steady, removed, writing = 0, 1, 2
	newcomer := e.outsider().Member
	name, folder, oldKeys := devnet.MemberName(newcomer), clusterDir(e.Dir).Member(newcomer), filepath.Join(e.Dir, "old-reading-key")
	first, later := []string{devnet.MemberName(steady), devnet.MemberName(removed)}, []string{devnet.MemberName(steady), name}
	if err := e.configure(ctx, func(c *tallylog.ClusterInfo) bool { return topicOf(c, e.topic) != nil },
		"topic", "create", e.topic, "--lanes", "2", "--writers", "*", "--readers", strings.Join(first, ",")); err != nil {
		return err
	}
	writer, err := e.hire(ctx, "writer", writing)
	if err != nil {
		return err
	}
	o, err := writer.openOutbox(ctx)
	if err != nil {
		return err
	}
	send := func(ctx context.Context) error { return o.send(ctx, rowsEachTime, 0) }
	ban := func(verb string, banned bool) step {
		return e.proposal(func(c *tallylog.ClusterInfo) bool { return c.Members[newcomer].Banned == banned }, "member", verb, name)
	}
	shutOut := func(what string, m int, call func(context.Context, *tallylog.Client) error) step {
		return func(ctx context.Context) error {
			outcome, err := e.denied(ctx, clusterDir(e.Dir).MemberProfile(m), call)
			e.note(Entry{Kind: Closed, Outcome: outcome, Note: what})
			return err
		}
	}
	if err := inTurn(ctx, send,
		e.proposal(func(c *tallylog.ClusterInfo) bool { return slices.Contains(topicOf(c, e.topic).Readers, name) }, "topic", "update", e.topic, "--readers", strings.Join(later, ",")),
		e.proposal(func(c *tallylog.ClusterInfo) bool { return hasGroup(c, e.topic) }, "group", "create", e.topic, "--topic", e.topic, "--members", strings.Join(later, ",")),
		send, shutOut("a removed reader's read", removed, func(ctx context.Context, c *tallylog.Client) error {
			_, err := collect(c.Read(ctx, tallylog.Span{Topic: e.topic, UntilEnd: true}))
			return err
		}),
		ban("ban", true), send, shutOut("a banned member's producer", newcomer, func(ctx context.Context, c *tallylog.Client) error {
			_, err := c.OpenProducer(ctx, "banned")
			return err
		}),
		ban("unban", false), send, copyProfile(folder, "client", oldKeys), e.command("setup", "reading-key", "--dir", folder), e.proposeReadingKey(newcomer),
	); err != nil {
		return err
	}
	replaced := now()
	if err := errors.Join(send(ctx), e.viewWith(ctx, filepath.Join(oldKeys, "client.toml"), replaced)); err != nil {
		return err
	}
	var last user
	for _, m := range []int{newcomer, steady} {
		if last, err = e.hire(ctx, devnet.MemberName(m), m); err != nil {
			return err
		}
		e.begin(ctx, last, user.work)
		if err := await(ctx, last.who+" to be granted a lane", func(context.Context) bool {
			return m == steady || e.hasNoted(func(n Entry) bool { return n.Who == last.who && n.Kind == Granted })
		}); err != nil {
			return err
		}
		pause(ctx, sendPatience)
	}
	return errors.Join(e.awaitCommitted(ctx, last.client, e.topic), e.noteAll(ctx, last.client, received))
}

func (r *run) proposal(wanted func(*tallylog.ClusterInfo) bool, args ...string) step {
	return func(ctx context.Context) error { return r.configure(ctx, wanted, args...) }
}

func (r *run) proposeReadingKey(m int) step {
	return func(ctx context.Context) error {
		card := filepath.Join(clusterDir(r.Dir).Member(m), member.CardFile)
		var own config.Card
		return errors.Join(config.Read(card, &own), r.configure(ctx, func(c *tallylog.ClusterInfo) bool {
			return slices.Equal(c.Members[m].ReadingKey, own.ReadingKey)
		}, "member", "reading-keys", card))
	}
}

func copyProfile(from, holder, to string) step {
	return func(context.Context) error {
		err := os.Mkdir(to, 0o700)
		for _, name := range []string{holder + ".toml", holder + ".crt", holder + ".key", member.ClusterFile} {
			err = errors.Join(err, copyFile(filepath.Join(from, name), to))
		}
		return err
	}
}

// viewWith notes the events that open under a profile whose reading key was replaced at some time.
func (e *errand) viewWith(ctx context.Context, profile string, replaced int64) error {
	client, err := tallylog.Dial(ctx, profile)
	if err != nil {
		return err
	}
	e.clients = append(e.clients, client)
	records, err := obtain(ctx, "a read with an old key to end", func(ctx context.Context) ([]tallylog.Record, error) {
		records, err := collect(client.Read(ctx, tallylog.Span{Topic: e.topic, UntilEnd: true}))
		if errors.Is(err, tallylog.ErrNoReadingKey) {
			err = nil
		}
		return records, err
	})
	e.note(Entry{Kind: Viewed, Began: replaced, Events: received(slices.DeleteFunc(records, func(r tallylog.Record) bool { return r.Err != nil }))})
	return err
}

// readersSkipNothing: through changes of readers and keys, a group commits only events that its handlers were given whole.
// A removed reader and a banned member are refused, and a replaced key opens nothing that was sent since.
func (j *judge) readersSkipNothing() {
	j.commitWasHandled()
	j.appendsHold()
	for _, e := range j.of[Closed] {
		j.require(e.Outcome == Refused, "%s was not refused", e.Note)
	}
	for _, view := range j.of[Viewed] {
		for _, s := range j.of[Sent] {
			if s.At > view.Began {
				j.require(!slices.ContainsFunc(view.Events, func(e Event) bool { return e.Sum == s.Events[0].Sum }), "a replaced key opened row %d", s.Number)
			}
		}
	}
}
