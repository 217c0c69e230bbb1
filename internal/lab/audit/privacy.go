package audit

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
)

// openedAt finds the part of every value that says when its session began to open.
var openedAt = regexp.MustCompile(`@(\d{19})#`)

// outsider is a member that has no clients.
func (r *run) outsider() *node {
	candidates := r.nodes[broker][workers:]
	return candidates[slices.IndexFunc(candidates, func(n *node) bool { return n != r.liars[0] && n != r.honest[0] })]
}

// insiders lists all the other members, as a command takes them.
func (r *run) insiders() string {
	var names []string
	for _, n := range r.nodes[broker] {
		if n != r.outsider() {
			names = append(names, devnet.MemberName(n.Member))
		}
	}
	return strings.Join(names, ",")
}

// makePrivate takes the topic from one of its readers. From then on, every other check is of encrypted events.
func (r *run) makePrivate(ctx context.Context) error {
	if err := errors.Join(
		r.configure(ctx, func(c *tallylog.ClusterInfo) bool { return len(c.Groups[0].Members) == members-1 }, "group", "update", devnet.Group, "--members", r.insiders()),
		r.configure(ctx, func(c *tallylog.ClusterInfo) bool { return len(c.Topics[0].Readers) == members-1 }, "topic", "update", devnet.Topic, "--readers", r.insiders()),
	); err != nil {
		return err
	}
	closed := Entry{Kind: Closed, Began: now()}
	// Sessions that open from now on must know of the change.
	release := r.takeTurns(producer)
	err := inTurn(ctx, toEach(r.nodes[producer], (*node).kill), toEach(r.nodes[producer], (*node).start), r.awaitFlow)
	if release(); err != nil {
		return err
	}
	closed.Outcome, err = denied(ctx, clusterDir(r.Dir).MemberProfile(r.outsider().Member), devnet.Topic)
	r.note(closed)
	return err
}

// denied returns Refused if a profile is not allowed to read a topic, or with none, to open a producer. It returns Done if that succeeds.
func denied(ctx context.Context, profile, topic string) (Outcome, error) {
	client, err := tallylog.Dial(ctx, profile)
	if err != nil {
		return Failed, err
	}
	defer func() { _ = client.Close() }()
	return obtain(ctx, "a call that is not allowed to end", func(ctx context.Context) (Outcome, error) {
		if topic == "" {
			_, err = client.OpenProducer(ctx, "left")
		} else {
			_, err = collect(client.Read(ctx, tallylog.Span{Topic: topic, UntilEnd: true}))
		}
		if !errors.Is(err, tallylog.ErrDenied) {
			return Done, err
		}
		return Refused, nil
	})
}

// searchDisks notes each session of which a value can be read in some member's folder, or in some log.
func (r *run) searchDisks(context.Context) error {
	if !r.with(Privacy) {
		return nil
	}
	found := map[int64]bool{}
	return r.eachFile(func(path string, content []byte) error {
		for _, match := range openedAt.FindAllSubmatch(content, -1) {
			if began, _ := strconv.ParseInt(string(match[1]), 10, 64); !found[began] {
				found[began] = true
				r.note(Entry{Kind: Found, Began: began, Note: path})
			}
		}
		return nil
	})
}

// eachFile visits all that the run's processes have written, but the record.
func (r *run) eachFile(visit func(path string, content []byte) error) error {
	return filepath.WalkDir(r.Dir, func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() && filepath.Ext(path) != recordSuffix {
			content, unread := os.ReadFile(path)
			err = cmp.Or(unread, visit(path, content))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // brokers are at work
		}
		return err
	})
}

// onlyReadersRead: a member that is no reader is refused, and no disk shows what was sent since. The search does find what was sent before.
func (j *judge) onlyReadersRead() {
	paths := map[int64]string{}
	for _, f := range j.of[Found] {
		paths[f.Began] = f.Note
	}
	for _, closed := range j.of[Closed] {
		j.require(closed.Outcome == Refused, "a member that is no reader read the topic")
		j.require(len(paths) > 0, "the search of the disks missed even the events that were sent in the clear")
		for _, o := range j.of[Opened] {
			if o.Began > closed.Began {
				j.require(paths[o.Began] == "", "a value of %s can be read in %s", o.Session, paths[o.Began])
			}
		}
	}
}

const rowsEachTime = 20

// changeReaders sends to a private topic whose group has no worker, while a newcomer takes another reader's place, is banned,
// is let back and gets a new key. The newcomer's worker then starts first, though it can open only some of the backlog.
func (e *errand) changeReaders(ctx context.Context) error {
	const steady, removed, writing = 0, 1, 2
	newcomer := e.outsider().Member
	name, folder, oldKeys := devnet.MemberName(newcomer), clusterDir(e.Dir).Member(newcomer), filepath.Join(e.Dir, "old-reading-key")
	first, later := []string{devnet.MemberName(steady), devnet.MemberName(removed)}, []string{devnet.MemberName(steady), name}
	if err := e.createTopic(ctx, e.topic, "--lanes", "2", "--readers", strings.Join(first, ",")); err != nil {
		return err
	}
	o, err := e.hire("writer", writing).openOutbox(ctx)
	if err != nil {
		return err
	}
	send := func(ctx context.Context) error { return o.send(ctx, rowsEachTime, 0) }
	ban := func(verb string, banned bool) step {
		return e.proposal(func(c *tallylog.ClusterInfo) bool { return c.Members[newcomer].Banned == banned }, "member", verb, name)
	}
	shutOut := func(what string, m int, topic string) step {
		return func(ctx context.Context) error {
			outcome, err := denied(ctx, clusterDir(e.Dir).MemberProfile(m), topic)
			e.note(Entry{Kind: Closed, Outcome: outcome, Note: what})
			return err
		}
	}
	if err := inTurn(ctx, send,
		e.proposal(func(c *tallylog.ClusterInfo) bool { return slices.Contains(topicOf(c, e.topic).Readers, name) }, "topic", "update", e.topic, "--readers", strings.Join(later, ",")),
		e.proposal(func(c *tallylog.ClusterInfo) bool { return hasGroup(c, e.topic) }, "group", "create", e.topic, "--topic", e.topic, "--members", strings.Join(later, ",")),
		send, shutOut("a removed reader's read", removed, e.topic),
		ban("ban", true), send, shutOut("a banned member's producer", newcomer, ""),
		ban("unban", false), send, copyProfile(folder, "client", oldKeys), e.changeReadingKey(newcomer),
	); err != nil {
		return err
	}
	replaced := now()
	if err := errors.Join(send(ctx), e.viewWith(ctx, filepath.Join(oldKeys, "client.toml"), replaced)); err != nil {
		return err
	}
	var last user
	for _, m := range []int{newcomer, steady} {
		last = e.hire(devnet.MemberName(m), m)
		e.employ(ctx, last)
		if err := await(ctx, last.who+" to be granted a lane", func(context.Context) bool {
			return m == steady || e.hasNoted(func(n Entry) bool { return n.Who == last.who && n.Kind == Granted })
		}); err != nil {
			return err
		}
		pause(ctx, sendPatience)
	}
	return errors.Join(e.awaitCommitted(ctx, last.client, e.topic), e.noteAll(ctx, last.client, received))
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
	client := e.dial(profile)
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
	j.allRefused(Closed)
	for _, view := range j.of[Viewed] {
		for _, s := range j.of[Sent] {
			if s.At > view.Began {
				j.require(!slices.ContainsFunc(view.Events, func(e Event) bool { return e.Sum == s.Events[0].Sum }), "a replaced key opened row %d", s.Number)
			}
		}
	}
}

// The holders of one member's reading keys. The first two are limited to the errand's topic.
const (
	keptHolder      = "kept"
	limitedHolder   = "limited"
	unlimitedHolder = "unlimited"
)

// revokeHolders sends to two private topics while a limited reader is revoked, and then one without limits.
// Each then tries the keys that it had on a backup, where no broker can refuse it.
func (e *errand) revokeHolders(ctx context.Context) error {
	m, other := e.outsider().Member, e.topic+"-other"
	folder, readers := clusterDir(e.Dir).Member(m), strings.Join([]string{devnet.MemberName(0), devnet.MemberName(m)}, ",")
	issue := func(name string, limits ...string) step {
		return e.command(append([]string{"cert", "issue", name, "--dir", folder, "--roles", "reader"}, limits...)...)
	}
	writer := e.hire("writer", 0)
	// Each topic has a lane of its own, so that the two make one log.
	topics := []string{e.topic, other}
	writer.rows = func(_ *rand.Rand, id string) (events []tallylog.Event) {
		for lane, topic := range topics {
			events = append(events, inLane(topic, lane, []byte(id+"/"+topic)))
		}
		return events
	}
	var o *outbox // one session, which nobody tells of the revocations
	send := func(ctx context.Context) error { return o.send(ctx, rowsEachTime, 0) }
	revokedAt, profiles := map[string]int64{}, map[string]string{keptHolder: folder}
	revoke := func(name string) step {
		profiles[name] = filepath.Join(e.Dir, "keys-of-"+name)
		return func(ctx context.Context) error {
			err := inTurn(ctx, copyProfile(folder, name, profiles[name]),
				persist(e.tallylog, "cert", "revoke", filepath.Join(folder, name+".crt"), "--profile", clusterDir(e.Dir).MemberProfile(m)))
			revokedAt[name] = now()
			return err
		}
	}
	for _, topic := range topics {
		if err := e.createTopic(ctx, topic, "--lanes", "2", "--readers", readers); err != nil {
			return err
		}
	}
	o, err := writer.openOutbox(ctx)
	if err != nil {
		return err
	}
	if err := inTurn(ctx, issue(keptHolder, "--topics", e.topic), issue(limitedHolder, "--topics", e.topic), issue(unlimitedHolder),
		persist(e.tallylog, "cert", "reading-keys", "--dir", folder), // an outage may have kept them from being published
		send, revoke(limitedHolder), send, revoke(unlimitedHolder), send, e.fromBackup().save,
	); err != nil {
		return err
	}
	for name, keys := range profiles {
		for lane, topic := range topics {
			view, err := e.export(topic, filepath.Join(keys, name+".toml"))
			if err != nil {
				return err
			}
			view.Kind, view.Began, view.Note, view.Lanes = Viewed, revokedAt[name], name, []int{lane}
			if name != unlimitedHolder && topic == other {
				view.Outcome = Refused
			}
			e.note(view)
		}
	}
	return e.noteLog(ctx, writer.client, received, topics...)
}

// keysOpenNoMore: on a copy of the log, a holder's keys open every event of its own topics that was acknowledged before
// any revocation, none that was sent after it, and none of another topic.
func (j *judge) keysOpenNoMore() {
	j.appendsHold()
	j.require(len(j.of[Viewed]) > 0, "no key was tried")
	for _, view := range j.of[Viewed] {
		j.require(view.Number+uint64(len(view.Events)) == j.ends[view.Lanes[0]], "%s tried %d events of lane %v", view.Note, int(view.Number)+len(view.Events), view.Lanes)
		for s, e := range eventsOf(j.of[Sent]) {
			if at := j.places[e.Sum]; len(at) > 0 && at[0].lane == view.Lanes[0] {
				opened := slices.ContainsFunc(view.Events, func(v Event) bool { return v.Sum == e.Sum })
				j.require(opened == (view.Outcome != Refused && (view.Began == 0 || s.At < view.Began)), "the keys of %s open row %d at %v: %v", view.Note, s.Number, at[0], opened)
			}
		}
	}
}
