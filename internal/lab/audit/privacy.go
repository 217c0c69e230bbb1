package audit

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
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
	if err := r.inTurnOf(producer, func() error {
		return inTurn(ctx, toEach(r.nodes[producer], (*node).kill), toEach(r.nodes[producer], (*node).start), r.awaitFlow)
	}); err != nil {
		return err
	}
	var err error
	closed.Outcome, err = r.denied(ctx, clusterDir(r.Dir).MemberProfile(r.outsider().Member), func(ctx context.Context, c *tallylog.Client) error {
		_, err := collect(c.Read(ctx, tallylog.Span{Topic: devnet.Topic, UntilEnd: true}))
		return err
	})
	r.note(closed)
	return err
}

// denied returns Refused if a call under a profile is not allowed, and Done if it succeeds.
func (r *run) denied(ctx context.Context, profile string, call func(context.Context, *tallylog.Client) error) (Outcome, error) {
	client, err := tallylog.Dial(ctx, profile)
	if err != nil {
		return Failed, err
	}
	defer func() { _ = client.Close() }()
	return obtain(ctx, "a call that is not allowed to end", func(ctx context.Context) (Outcome, error) {
		if err := call(ctx, client); !errors.Is(err, tallylog.ErrDenied) {
			return Done, err
		}
		return Refused, nil
	})
}

// searchDisks notes each session of which a value can be read in some member's folder, or in some log.
func (r *run) searchDisks(context.Context) error {
	found := map[int64]bool{}
	return filepath.WalkDir(r.Dir, func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() && filepath.Ext(path) != recordSuffix && r.with(Privacy) {
			var content []byte
			content, err = os.ReadFile(path)
			for _, match := range openedAt.FindAllSubmatch(content, -1) {
				if began, _ := strconv.ParseInt(string(match[1]), 10, 64); !found[began] {
					found[began] = true
					r.note(Entry{Kind: Found, Began: began, Note: path})
				}
			}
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
