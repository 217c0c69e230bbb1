package audit

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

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
	persist := func(args ...string) step {
		return func(ctx context.Context) error {
			return await(ctx, strings.Join(args, " "), func(context.Context) bool { return e.tallylog(args...) == nil })
		}
	}
	issue := func(name string, limits ...string) step {
		return e.command(append([]string{"cert", "issue", name, "--dir", folder, "--roles", "reader"}, limits...)...)
	}
	writer, err := e.hire(ctx, "writer", 0)
	if err != nil {
		return err
	}
	// Each topic has a lane of its own, so that the two make one log.
	topics := []string{e.topic, other}
	writer.rows = func(_ *rand.Rand, id string) (events []tallylog.Event) {
		for lane, topic := range topics {
			event := stamped(topic, nil, []byte(id+"/"+topic))
			event.Lane = &lane
			events = append(events, event)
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
				persist("cert", "revoke", filepath.Join(folder, name+".crt"), "--profile", clusterDir(e.Dir).MemberProfile(m)))
			revokedAt[name] = now()
			return err
		}
	}
	for _, topic := range topics {
		if err := e.configure(ctx, func(c *tallylog.ClusterInfo) bool { return topicOf(c, topic) != nil },
			"topic", "create", topic, "--lanes", "2", "--writers", "*", "--readers", readers); err != nil {
			return err
		}
	}
	if o, err = writer.openOutbox(ctx); err != nil {
		return err
	}
	if err := inTurn(ctx, issue(keptHolder, "--topics", e.topic), issue(limitedHolder, "--topics", e.topic), issue(unlimitedHolder),
		persist("cert", "reading-keys", "--dir", folder), // an outage may have kept them from being published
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
		for _, s := range j.of[Sent] {
			for _, e := range s.Events {
				if at := j.places[e.Sum]; len(at) > 0 && at[0].lane == view.Lanes[0] {
					opened := slices.ContainsFunc(view.Events, func(v Event) bool { return v.Sum == e.Sum })
					j.require(opened == (view.Outcome != Refused && (view.Began == 0 || s.At < view.Began)), "the keys of %s open row %d at %v: %v", view.Note, s.Number, at[0], opened)
				}
			}
		}
	}
}
