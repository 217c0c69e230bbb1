package audit

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// sessionInValue finds the start of any value that a producer sends.
var sessionInValue = regexp.MustCompile(`((?:producer-\d+\.\d+|kafka)@\d+)#`)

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
	for _, change := range [][]string{
		{"group", "update", devnet.Group, "--members", r.insiders()}, {"topic", "update", devnet.Topic, "--readers", r.insiders()},
	} {
		if err := r.configure(ctx, func(c *tallylog.ClusterInfo) bool {
			return len(map[string][]string{"group": c.Groups[0].Members, "topic": c.Topics[0].Readers}[change[0]]) == members-1
		}, change...); err != nil {
			return err
		}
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
	found := map[string]bool{}
	return filepath.WalkDir(r.Dir, func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() && filepath.Ext(path) != recordSuffix && r.with(Privacy) {
			var content []byte
			content, err = os.ReadFile(path)
			for _, match := range sessionInValue.FindAllSubmatch(content, -1) {
				if session := string(match[1]); !found[session] {
					found[session] = true
					r.note(Entry{Kind: Found, Session: session, Note: path})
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
	paths := map[string]string{}
	for _, f := range j.of[Found] {
		paths[f.Session] = f.Note
	}
	for _, closed := range j.of[Closed] {
		j.require(closed.Outcome == Refused, "a member that is no reader read the topic")
		j.require(len(paths) > 0, "the search of the disks missed even the events that were sent in the clear")
		for _, o := range j.of[Opened] {
			if o.Began > closed.Began {
				j.require(paths[o.Session] == "", "a value of %s can be read in %s", o.Session, paths[o.Session])
			}
		}
	}
}
