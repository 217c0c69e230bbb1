package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
)

// busyMember has a producer, a worker and a relay.
const busyMember = 1

// changeKeys gives one member a new reading key and CA while its programs run, and replaces all the keys of another.
// Each has a certificate that is left behind.
func (r *run) changeKeys(ctx context.Context) error {
	defer r.takeTurns(admin)()
	for i, m := range []int{busyMember, r.outsider().Member} {
		change := []step{r.changeCA, r.replaceKeys}[i]
		e, folder := Entry{Kind: Rekeyed, Began: now(), Brokers: []int{m}}, clusterDir(r.Dir).Member(m)
		left := filepath.Join(r.Dir, "left-by-"+devnet.MemberName(m))
		if err := inTurn(ctx,
			r.command("cert", "request", "left", "--dir", left, "--member", devnet.MemberName(m)),
			r.command("cert", "sign", filepath.Join(left, "left.csr"), "--dir", folder, "--roles", "producer"),
			func(context.Context) error {
				return errors.Join(os.Rename(filepath.Join(folder, "left.crt"), filepath.Join(left, "left.crt")), copyFile(clusterDir(r.Dir).Cluster(), left))
			}, change, r.awaitFlow,
		); err != nil {
			return err
		}
		topic, err := describe(ctx, blocking.Of(r.client).CurrentOutline, devnet.Topic)
		if err != nil {
			return err
		}
		e.Height = topic.Lanes.Height
		if e.Outcome, err = denied(ctx, filepath.Join(left, "left.toml"), ""); err != nil {
			return err
		}
		r.note(e)
	}
	return nil
}

// makeKeys makes a participant's if the node has no address.
func (r *run) makeKeys(n *node, folder string) step {
	kind := "--address=" + n.address
	if n.address == "" {
		kind = "--no-broker"
	}
	return r.command("setup", "init", "--fingerprint", blocking.Of(r.client).Cluster().ID.String(), "--dir", folder, "--name", devnet.MemberName(n.Member), kind)
}

func (r *run) issueClient(folder string) step {
	return r.command("cert", "issue", "client", "--dir", folder, "--roles", "producer,worker,reader,admin")
}

func (r *run) changeReadingKey(m int) step {
	return func(ctx context.Context) error {
		folder := clusterDir(r.Dir).Member(m)
		card := filepath.Join(folder, member.CardFile)
		var own config.Card
		return errors.Join(r.tallylog("setup", "reading-key", "--dir", folder), config.Read(card, &own),
			r.configure(ctx, func(c *tallylog.ClusterInfo) bool { return bytes.Equal(c.Members[m].ReadingKey, own.ReadingKey) }, "member", "reading-keys", card))
	}
}

// changeCA follows docs/private-topics.md and docs/keys.md.
func (r *run) changeCA(ctx context.Context) error {
	folder := clusterDir(r.Dir).Member(busyMember)
	card := filepath.Join(folder, member.CardFile)
	renew := func(context.Context) error {
		certificates, err := filepath.Glob(filepath.Join(folder, "*.crt"))
		for _, path := range certificates {
			err = errors.Join(err, r.tallylog("cert", "renew", path, "--dir", folder))
		}
		return errors.Join(err, r.handToStores(busyMember, "broker.crt"))
	}
	return inTurn(ctx, r.changeReadingKey(busyMember), r.command("setup", "new-ca", "--dir", folder),
		r.proposal(func(c *tallylog.ClusterInfo) bool { return c.Members[busyMember].FormerCA != nil }, "member", "change-ca", card),
		r.exportWith(busyMember, card, nil), renew,
		r.proposal(func(c *tallylog.ClusterInfo) bool { return c.Members[busyMember].FormerCA == nil }, "member", "retire-ca", devnet.MemberName(busyMember)),
	)
}

// replaceKeys follows docs/setup.md, and keeps the data folders. The liars may stop the cluster until the broker is back.
func (r *run) replaceKeys(ctx context.Context) error {
	defer r.takeTurns(broker, store)()
	defer r.relent()()
	n, fresh := r.outsider(), filepath.Join(r.Dir, "new-keys")
	servers, card := append(r.storesOf(n), n), filepath.Join(fresh, member.CardFile)
	install := func(context.Context) (err error) {
		for _, name := range []string{"broker.key", "broker.crt", "client.key", "client.crt", member.CardFile} {
			err = errors.Join(err, copyFile(filepath.Join(fresh, name), clusterDir(r.Dir).Member(n.Member)))
		}
		return errors.Join(err, r.handToStores(n.Member, "broker.key"), r.handToStores(n.Member, "broker.crt"))
	}
	return inTurn(ctx, r.awaitWhole, r.makeKeys(n, fresh), r.issueClient(fresh), r.exportWith(n.Member, card, []string{"member", "replace", card}),
		toEach(servers, (*node).kill), install, toEach(servers, (*node).start), r.awaitWhole,
	)
}

// exportWith repeats any proposal until the cluster file has a card's CA, and then hands that file to everyone.
func (r *run) exportWith(m int, card string, proposal []string) step {
	return func(ctx context.Context) error {
		exported := filepath.Join(r.Dir, member.ClusterFile)
		var own config.Card
		propose := r.proposer(proposal...)
		err := errors.Join(config.Read(card, &own), await(ctx, "the cluster file to have new keys", func(ctx context.Context) bool {
			if r.govern("cluster", "export", "--out", exported) == nil {
				if known, err := config.LoadCluster(exported); err == nil && bytes.Equal(known.Cluster.Config.Members[m].Ca, own.CA) {
					return true
				}
			}
			if proposal != nil {
				_ = propose(ctx) // the file tells
			}
			return false
		}))
		if err != nil {
			return err
		}
		for other := range members {
			err = errors.Join(err, copyFile(exported, clusterDir(r.Dir).Member(other)), r.handToStores(other, member.ClusterFile))
		}
		return errors.Join(err, copyFile(exported, string(clusterDir(r.Dir))))
	}
}

// handToStores copies a file of a member's folder to those of its stores that have their own.
func (r *run) handToStores(m int, name string) error {
	folder := clusterDir(r.Dir).Member(m)
	copies, err := filepath.Glob(filepath.Join(folder, "*", name))
	for _, path := range copies {
		err = errors.Join(err, copyFile(filepath.Join(folder, name), filepath.Dir(path)))
	}
	return err
}

func copyFile(path, folder string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return config.Replace(filepath.Join(folder, filepath.Base(path)), content, config.Secret)
}

// oldKeysAreShutOut: a certificate of a CA that was retired or replaced opens nothing. The other checks show that all else went on.
func (j *judge) oldKeysAreShutOut() { j.allRefused(Rekeyed) }

const stolenName = "stolen"

// castThieves adds a producer and a worker that share a certificate of an honest member.
func (r *run) castThieves() error {
	m := r.honest[0].Member
	folder := clusterDir(r.Dir).Member(m)
	for _, role := range []role{producer, worker} {
		thief := *r.nodes[role][0]
		thief.Index, thief.Member, thief.Profile = len(r.nodes[role]), m, filepath.Join(folder, stolenName+".toml")
		r.nodes[role] = append(r.nodes[role], &thief)
	}
	return r.tallylog("cert", "issue", stolenName, "--dir", folder, "--roles", "producer,worker")
}

// revoke ends the thieves' key by the certificate that they have used, once they have a renewed one. They never stop trying.
func (r *run) revoke(ctx context.Context) error {
	thief := r.nodes[producer][producers]
	folder := clusterDir(r.Dir).Member(thief.Member)
	certificate := filepath.Join(folder, stolenName+".crt")
	if err := await(ctx, "the stolen key to be used", func(ctx context.Context) bool {
		list, _ := r.client.Producers(ctx, devnet.MemberName(thief.Member))
		return slices.ContainsFunc(list, func(p tallylog.ProducerInfo) bool { return p.Name == thief.name() && len(p.Cursor) > 0 })
	}); err != nil {
		return err
	}
	used := filepath.Join(r.Dir, stolenName+".crt")
	text, err := os.ReadFile(certificate)
	if err = errors.Join(err, os.WriteFile(used, text, 0o600), r.tallylog("cert", "renew", certificate, "--dir", folder)); err != nil {
		return err
	}
	if err := persist(r.tallylog, "cert", "revoke", used, "--profile", clusterDir(r.Dir).MemberProfile(thief.Member))(ctx); err != nil {
		return err
	}
	r.note(Entry{Kind: Revoked})
	if r.tallylog("cert", "renew", certificate, "--dir", folder) == nil {
		return errors.New("a revoked key's certificate was renewed")
	}
	return nil
}

func byThief(e Entry) bool {
	return strings.HasPrefix(e.Who, fmt.Sprint(producer, "-", producers, ".")) || strings.HasPrefix(e.Who, fmt.Sprint(worker, "-", workers, "."))
}

// revokedIsShutOut: once a revocation is acknowledged, nothing that is begun under the key is opened, appended or committed.
func (j *judge) revokedIsShutOut() {
	for _, revocation := range j.of[Revoked] {
		for _, e := range slices.Concat(j.of[Opened], j.of[Sent], j.of[Handled]) {
			switch {
			case !byThief(e):
			case e.Kind == Opened:
				j.require(e.Began < revocation.At, "%s opened a session with a revoked key", e.Who)
			case e.Kind == Sent:
				j.require(e.At < revocation.At || !j.anyStored(e), "send %d of %s was made with a revoked key, and is stored", e.Number, e.Session)
			default:
				j.require(e.Began < revocation.At || !slices.ContainsFunc(j.history.Ledger, func(c tallylog.LedgerEntry) bool {
					return tenure{c.Lane, c.Epoch} == tenureOf(e.Fence) && c.To > e.Fence.Offset
				}), "%s committed %+v with a revoked key", e.Who, e.Fence)
			}
		}
	}
}
