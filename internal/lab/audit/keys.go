package audit

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"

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
	r.turns[admin].Lock()
	defer r.turns[admin].Unlock()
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
		topic, err := obtain(ctx, "the height", func(ctx context.Context) (blocking.Outline, error) {
			return blocking.Of(r.client).CurrentOutline(ctx, devnet.Topic)
		})
		if err != nil {
			return err
		}
		e.Height = topic.Lanes.Height
		e.Outcome, err = r.denied(ctx, filepath.Join(left, "left.toml"), func(ctx context.Context, c *tallylog.Client) error {
			_, err := c.OpenProducer(ctx, "left")
			return err
		})
		if err != nil {
			return err
		}
		r.note(e)
	}
	return nil
}

func (r *run) command(args ...string) step {
	return func(context.Context) error { return r.tallylog(args...) }
}

// changeCA follows docs/private-topics.md and docs/keys.md.
func (r *run) changeCA(ctx context.Context) error {
	folder := clusterDir(r.Dir).Member(busyMember)
	card := filepath.Join(folder, member.CardFile)
	propose := func(wanted func(tallylog.MemberInfo, config.Card) bool, args ...string) step {
		return func(ctx context.Context) error {
			var own config.Card
			return errors.Join(config.Read(card, &own), r.configure(ctx, func(c *tallylog.ClusterInfo) bool { return wanted(c.Members[busyMember], own) }, args...))
		}
	}
	renew := func(context.Context) error {
		certificates, err := filepath.Glob(filepath.Join(folder, "*.crt"))
		for _, path := range certificates {
			err = errors.Join(err, r.tallylog("cert", "renew", path, "--dir", folder))
		}
		return errors.Join(err, r.handToStores(busyMember, "broker.crt"))
	}
	return inTurn(ctx, r.command("setup", "reading-key", "--dir", folder),
		propose(func(m tallylog.MemberInfo, own config.Card) bool { return bytes.Equal(m.ReadingKey, own.ReadingKey) }, "member", "reading-keys", card),
		r.command("setup", "new-ca", "--dir", folder),
		propose(func(m tallylog.MemberInfo, _ config.Card) bool { return m.FormerCA != nil }, "member", "change-ca", card),
		r.exportWith(busyMember, card, nil), renew,
		propose(func(m tallylog.MemberInfo, _ config.Card) bool { return m.FormerCA == nil }, "member", "retire-ca", devnet.MemberName(busyMember)),
	)
}

// replaceKeys follows docs/setup.md, and keeps the data folders. The liars may stop the cluster until the broker is back.
func (r *run) replaceKeys(ctx context.Context) error {
	r.turns[broker].Lock()
	defer r.turns[broker].Unlock()
	r.turns[store].Lock()
	defer r.turns[store].Unlock()
	n, fresh := r.outsider(), filepath.Join(r.Dir, "new-keys")
	servers, card := append(r.storesOf(n), n), filepath.Join(fresh, member.CardFile)
	install := func(context.Context) (err error) {
		for _, name := range []string{"broker.key", "broker.crt", "client.key", "client.crt", member.CardFile} {
			err = errors.Join(err, copyFile(filepath.Join(fresh, name), clusterDir(r.Dir).Member(n.Member)))
		}
		return errors.Join(err, r.handToStores(n.Member, "broker.key"), r.handToStores(n.Member, "broker.crt"))
	}
	known, err := config.LoadCluster(clusterDir(r.Dir).Cluster())
	if err != nil {
		return err
	}
	return inTurn(ctx, r.awaitWhole,
		r.command("setup", "init", "--fingerprint", known.Cluster.ID.String(), "--dir", fresh, "--name", devnet.MemberName(n.Member), "--address", n.address),
		r.command("cert", "issue", "client", "--dir", fresh, "--roles", "producer,worker,reader,admin"),
		r.exportWith(n.Member, card, []string{"member", "replace", card}),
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
func (j *judge) oldKeysAreShutOut() {
	for _, e := range j.of[Rekeyed] {
		j.require(e.Outcome == Refused, "member %v's old CA still counts", e.Brokers)
	}
}
