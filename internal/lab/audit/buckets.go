package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const secret = "for-readers-only"

// spoilBuckets archives a private topic that has a dictionary. Of its two archives, the second's bucket is down at first, while the
// first loses all its steps. Once brokers keep nothing, the first is damaged, and mended by a copy.
func (e *errand) spoilBuckets(ctx context.Context) error {
	const readers = "bank-0,bank-1"
	first, second, u := e.archiveDir(0), e.archiveDir(1), e.hire("discreet", 0)
	payee := tallylog.Header{Name: "payee", Value: []byte(secret)}
	u.rows = func(_ *rand.Rand, id string) []tallylog.Event {
		event := stamped(e.topic, []byte(secret), invoice(secret+id, items))
		event.Headers = []tallylog.Header{payee}
		return []tallylog.Event{event}
	}
	closed := func(c *tallylog.ClusterInfo) bool { return len(topicOf(c, e.topic).Readers) == 2 }
	if err := cmp.Or(raise(second), e.createTopic(ctx, e.topic, "--archives", readers, "--retention-age", "1s"),
		inTurn(ctx, e.compress, e.proposal(closed, "topic", "update", e.topic, "--readers", readers))); err != nil {
		return err
	}
	o, err := u.openOutbox(ctx)
	if err != nil {
		return err
	}
	archiver := func(m int) func(context.Context) {
		return func(ctx context.Context) {
			if p, err := e.pipeTallylog(ctx, m, "archive", "run", "--to", e.archiveDir(m), "--index", "key,header:payee"); err == nil {
				_ = p.Wait() // the archive tells
			}
		}
	}
	stopArchivers := meanwhile(ctx, archiver(0), archiver(1))
	defer stopArchivers()
	var stored []string
	hasSteps := func(context.Context) bool {
		stored, _ = filepath.Glob(filepath.Join(first, e.topic, "steps/*/[0-9]*")) // the pattern is sound
		return len(stored) > 0
	}
	if err := cmp.Or(o.send(ctx, rowsEachTime, 0), await(ctx, "a step to be archived", hasSteps), lasting(sendPatience)(ctx),
		os.RemoveAll(filepath.Join(first, e.topic, "steps")), o.send(ctx, rowsEachTime, 0)); err != nil {
		return err
	}
	sent := time.Now()
	e.eventually(ctx, "a lost step is stored again", func(context.Context) bool {
		_, err := os.Stat(stored[0])
		return err == nil
	})
	e.eventually(ctx, "the status shows that an archive holds retention", func(ctx context.Context) bool {
		status, _ := u.client.Status(ctx) // then it shows none
		return slices.ContainsFunc(status.Archives, func(a tallylog.ArchiveStatus) bool { return a.Member == "bank-1" && a.Holds })
	})
	kept, err := obtain(ctx, "the topic's size", func(ctx context.Context) (*operator.TopicRetention, error) {
		return operator.Retention(ctx, u.client, e.topic)
	})
	if err := cmp.Or(err, e.noteLog(ctx, u.client, received, e.topic), os.Remove(second), e.awaitRemoved(ctx, u.client)); err != nil {
		return err
	}
	e.expect(kept.KeptBytes > o.number*plainBytes, "a private topic is not compressed", kept.KeptBytes)
	if stopArchivers(); !hasSteps(ctx) {
		return errors.New("the archive has no step")
	}
	a, err := e.openArchive(first)
	if err := cmp.Or(err, os.Truncate(stored[len(stored)-1], plainBytes), os.Remove(stored[0])); err != nil {
		return err
	}
	_, faults := a.Verify(ctx, time.Time{}, nil)
	head, unheaded := a.Head(ctx, e.topic)
	_, unread := collect(a.Read(ctx, tallylog.Span{Topic: e.topic, To: maps.Collect(slices.All(head.Ends))}))
	unread = cmp.Or(unheaded, unread)
	e.expect(faults != nil && unread != nil, "a damaged archive fails to verify and to be read", faults, unread)
	if err := cmp.Or(e.govern("archive", "copy", second, first), e.noteArchive(ctx, first, sent), e.noteArchive(ctx, second, sent)); err != nil {
		return err
	}
	if head, err = a.Head(ctx, e.topic); err != nil {
		return err
	}
	ends := maps.Collect(slices.All(head.Ends))
	for _, span := range []tallylog.Span{{Topic: e.topic, To: ends, Key: payee.Value}, {Topic: e.topic, To: ends, Header: &payee}} {
		found, err := collect(a.Read(ctx, span))
		e.expect(uint64(len(found)) == o.number, "a search of an archive misses nothing", len(found), err)
	}
	return e.eachFile(func(path string, content []byte) error {
		e.expect(!bytes.Contains(content, payee.Value), "no file shows a private key, header or value", path)
		return nil
	})
}

// eventually expects something to come about within patience.
func (e *errand) eventually(ctx context.Context, promise string, happened func(context.Context) bool) {
	e.expect(await(ctx, "", happened) == nil, promise)
}
