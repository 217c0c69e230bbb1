package evidence

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// rest is the pause after each check, which bounds what false accusations can cost.
const rest = 50 * time.Millisecond

// Config is what a Keeper needs.
type Config struct {
	Loop  loop.Loop
	Trust *identity.Trust
	Disk  disk.FS
	Log   *slog.Logger
	// Recoveries, if set, returns those that the broker has been through within the first era, from any goroutine.
	Recoveries func() control.Recoveries
}

// Keeper is a broker's evidence: one piece against each liar, in a file of its own.
// Its methods are safe from any goroutine.
type Keeper struct {
	cfg  Config
	kept []atomic.Pointer[piece] // by accused broker

	// offers has a slot for each accuser and accused, so that no member can crowd out another.
	offers   wire.PerMember[[identity.MaxSeats]*wire.Evidence]
	next     int
	checking bool
}

type piece struct {
	evidence *wire.Evidence
	cluster  *identity.Cluster // that it was checked under
}

// holds reports whether all the keys that signed the piece are still in force, and still enough.
func (p *piece) holds(now *identity.Cluster) bool {
	brokers := signers(p.evidence)
	for _, broker := range brokers {
		then, _ := p.cluster.BrokerKey(wire.Seat(broker))
		if key, _ := now.BrokerKey(wire.Seat(broker)); key != then {
			return false
		}
	}
	witnesses := len(brokers) - 1
	return p.evidence.GetVotes() != nil || witnesses >= now.Witnesses()
}

func fileName(broker wire.Seat) string { return fmt.Sprint("evidence-", broker) }

// NewKeeper loads what was kept, and so blocks.
func NewKeeper(cfg Config) *Keeper {
	cluster := cfg.Trust.Cluster()
	n := cluster.Seats()
	k := &Keeper{cfg: cfg, kept: make([]atomic.Pointer[piece], identity.MaxSeats)}
	for broker := range n {
		if err := k.load(cluster, broker); err != nil && !errors.Is(err, fs.ErrNotExist) {
			cfg.Log.Warn("ignoring evidence that is damaged, or signed by a replaced key", "peer", broker, "error", err)
		}
	}
	return k
}

func (k *Keeper) load(cluster *identity.Cluster, broker wire.Seat) error {
	data, err := disk.ReadFile(k.cfg.Disk, fileName(broker))
	if err != nil {
		return err
	}
	e := &wire.Evidence{}
	if err := wire.Decode(data, e); err != nil {
		return err
	}
	if _, err := Verify(cluster, e); err != nil {
		return err
	}
	k.keep(cluster, e)
	return nil
}

func (k *Keeper) keep(cluster *identity.Cluster, e *wire.Evidence) {
	k.kept[e.Broker].Store(&piece{e, cluster})
}

// Against returns the evidence against a broker that holds under the present keys and recoveries, or nil.
func (k *Keeper) Against(broker wire.Seat) *wire.Evidence {
	if cluster := k.cfg.Trust.Cluster(); cluster.Broker(broker) != nil {
		if p := k.kept[broker].Load(); p != nil && p.holds(cluster) && k.stands(p.evidence) {
			return p.evidence
		}
	}
	return nil
}

func (k *Keeper) stands(e *wire.Evidence) bool {
	return k.cfg.Recoveries == nil || Stands(e, k.cfg.Trust.Cluster(), k.cfg.Recoveries()) == nil
}

// Liars lists the brokers that there is evidence against.
func (k *Keeper) Liars() (brokers []uint32) {
	for broker := range uint32(len(k.kept)) {
		if k.Against(wire.Seat(broker)) != nil {
			brokers = append(brokers, broker)
		}
	}
	return brokers
}

// Offer takes untrusted evidence from a member, to check in its turn.
func (k *Keeper) Offer(from wire.MemberID, e *wire.Evidence) {
	if int64(e.GetBroker()) < int64(len(k.kept)) && k.Against(wire.Seat(e.GetBroker())) == nil {
		k.cfg.Loop.Post(func() {
			k.offers.Of(from)[e.GetBroker()] = e
			k.checkNext()
		})
	}
}

func (k *Keeper) checkNext() {
	accusers := k.offers.Values()
	for tried := 0; !k.checking && tried < len(accusers)*len(k.kept); tried++ {
		slot := &accusers[k.next%len(accusers)][k.next/len(accusers)%len(k.kept)]
		e := *slot
		*slot = nil
		k.next++
		if e == nil || k.Against(wire.Seat(e.Broker)) != nil {
			continue
		}
		k.checking = true
		k.cfg.Loop.Go(func() { k.check(e) }, func() {
			k.cfg.Loop.After(rest, func() {
				k.checking = false
				k.checkNext()
			})
		})
	}
}

// check runs off the loop.
func (k *Keeper) check(e *wire.Evidence) {
	cluster, broker := k.cfg.Trust.Cluster(), wire.Seat(e.Broker)
	lie, err := Verify(cluster, e)
	if err != nil || !k.stands(e) {
		return
	}
	k.cfg.Log.Error("a broker was caught lying", "peer", broker, "member", cluster.Broker(broker).GetName(), "lie", lie)
	if err := disk.WriteFile(k.cfg.Disk, fileName(broker), wire.Encode(e)); err != nil {
		k.cfg.Log.Warn("the evidence is kept only until this broker stops", "error", err)
	}
	k.keep(cluster, e)
}
