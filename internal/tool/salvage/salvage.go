// Package salvage reads a topic's events from the data folders of a stopped cluster. Any
// folder may be damaged or forged, as long as no more than f are forged alike.
//
// It takes the highest checkpoint that f+1 brokers hold or have signed for, and executes
// the blocks above it that have n-f votes. That gives every lane's running hash, which
// proves the events below it, whichever folder they come from. Its calls block.
package salvage

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/packed"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// History is what some folders prove.
type History struct {
	// Cluster is the configuration after Height, the last block that could be proved and executed.
	Cluster *identity.Cluster
	Height  uint64
	// Resent counts the events that GivenUp has passed over.
	Resent int

	doubts        []string
	gaps          []string // in lanes
	missing       uint64   // events in those
	storesLacking bool

	genesis  *identity.Cluster
	known    *identity.Cluster // the latest keys and roster
	ordering *control.State
	machine  *state.Machine
	loaded   [math.MaxUint8 + 1]*packed.Dictionary
	folders  []*datadir.View // of brokers
	stores   []*datadir.View
	base     *state.LaneView        // as of the checkpoint
	tail     map[lane.ID][]lane.Run // of one topic, after it

	pasts map[proof.Hash]*History // by era: the votes that a recovery gave up

	named *identity.Cluster // has every member that the file or a folder proves

	lineage
	witnesses []*datadir.View // folders whose word counts for the events before a gap
}

// Open proves as much of one topic's history as it can. The folders must be of distinct brokers of the cluster, and of any
// stores. The chain and the doubts are the cluster file's. Blocks that a recovery gave up are taken only from one broker's folder, given alone.
func Open(filed *identity.Chain, doubts control.Recoveries, folders []*datadir.View, topic string) (*History, error) {
	genesis := filed.Cluster().First()
	h := &History{genesis: genesis, known: filed.Cluster(), tail: map[lane.ID][]lane.Run{}, lineage: lineage{claims: map[*datadir.View]*claim{}}}
	if err := h.take(folders); err != nil {
		return nil, err
	}
	checkpoints := h.heldCheckpoints()
	machine, ordering := state.New(genesis), control.New(genesis)
	if snapshot := h.provenCheckpoint(h.survey(filed, doubts, checkpoints)); snapshot != nil {
		var err error
		if machine, err = state.Restore(genesis, snapshot.State); err == nil {
			ordering, err = state.ControlOf(genesis, snapshot.State)
		}
		if err != nil {
			return nil, fmt.Errorf("the checkpoint of height %d: %w", snapshot.Height, err)
		}
	}
	h.base, h.Cluster, h.Height = machine.Lanes(), ordering.Cluster(), ordering.Height()
	h.witnesses = slices.DeleteFunc(witnessesOf(ordering, checkpoints), func(f *datadir.View) bool { return !h.known.Votes(f.Label.Member) })
	h.replay(machine, ordering, topic)
	h.ordering, h.machine = ordering, machine
	h.doubtLostVotes()
	for _, f := range h.folders {
		h.doubtFolder(f)
	}
	h.doubtFile(h.heard, doubts)
	return h, nil
}

// Readership is a private.Ask that answers as the cluster would have after Height.
func (h *History) Readership(topic wire.TopicID, version uint64) (*wire.Readership, error) {
	return h.ordering.Readership(topic, version), nil
}

// Unpack returns an event with its plain value.
func (h *History) Unpack(e lane.Event) (lane.Event, error) {
	number, _ := e.Packing()
	if h.loaded[number] == nil {
		h.loaded[number] = packed.Load(number, h.ordering.Versions().Dictionaries.Numbered(number).GetBytes())
	}
	return h.loaded[number].Unpack(e)
}

// take gives each broker's folder those of its stores, and then all others, whose own broker's may have no index.
func (h *History) take(folders []*datadir.View) error {
	h.named = h.known
	for _, f := range folders {
		if !f.Label.IsStore() {
			if c := h.chainOf(f).Cluster(); c.Members() > h.named.Members() {
				h.named = c
			}
		}
	}
	for i, f := range folders {
		switch {
		case f.Label.Cluster != h.genesis.ID:
			return fmt.Errorf("%w: folder %d belongs to cluster %s, not to %s", datadir.ErrForeign, i+1, f.Label.Cluster, h.genesis.ID)
		case f.Label.IsBackup():
			h.folders = append(h.folders, f)
		case h.named.Member(f.Label.Member) == nil || !f.Label.IsStore() && anyOf(h.folders, f.Label.Member):
			return fmt.Errorf("%w: folder %d is of broker %d, which is unknown or has been given already", datadir.ErrForeign, i+1, f.Label.Member)
		case f.Label.IsStore():
			h.stores = append(h.stores, f)
		default:
			h.folders = append(h.folders, f)
		}
	}
	if len(h.folders) == 0 {
		return fmt.Errorf("%w: a store's folder has no index, so give a broker's folder too", datadir.ErrForeign)
	}
	for _, f := range h.folders {
		var others []*datadir.Store
		for _, s := range h.stores {
			if s.Label.Member == f.Label.Member {
				f.Attach(s.Store)
			} else {
				others = append(others, s.Store)
			}
		}
		f.Attach(others...)
	}
	return nil
}

func anyOf(folders []*datadir.View, member wire.MemberID) bool {
	return slices.ContainsFunc(folders, func(f *datadir.View) bool { return f.Label.Member == member && !f.Label.IsBackup() })
}

// doubtStores follows a doubt about missing bytes with the likeliest cause.
func (h *History) doubtStores() {
	for _, f := range h.folders {
		given := quorum.Count(h.stores, func(s *datadir.View) bool { return s.Label.Member == f.Label.Member })
		if listed := len(h.Cluster.Stores(f.Label.Member)); given < listed && !f.Label.IsBackup() {
			h.storesLacking = true
			h.doubt("%s keeps its events in stores, and the folders of %d of its %d were given", h.nameOf(f), given, listed)
		}
	}
}

func (h *History) doubt(format string, args ...any) {
	if doubt := fmt.Sprintf(format, args...); !slices.Contains(h.doubts, doubt) {
		h.doubts = append(h.doubts, doubt)
	}
}

// Doubts says in sentences what the folders hold or lack that could not be proved, with the gaps that Lane has met
// first and their causes last. If no store's folder was given, nearly every lane has a gap, so they are only counted.
func (h *History) Doubts() []string {
	gaps := h.gaps
	if h.storesLacking && len(h.stores) == 0 && len(gaps) > 1 {
		gaps = []string{fmt.Sprintf("%d events in %d ranges of offsets are missing, or nothing proves them", h.missing, len(gaps))}
	}
	return slices.Concat(gaps, h.doubts)
}

func (h *History) nameOf(f *datadir.View) string {
	if f.Label.IsBackup() {
		return "a backup"
	}
	return h.named.Member(f.Label.Member).GetName()
}

// GivenUp calls each once for every batch in the bundles that brokers set aside after a recovery. Nothing proves
// that such a batch was permitted or ordered. It passes over those that the same session is known to have sent again.
func (h *History) GivenUp(each func(*batch.Batch) error) error {
	holders := map[string][]*datadir.View{}
	h.pasts = map[proof.Hash]*History{}
	for _, f := range h.folders {
		names, err := f.GivenUp()
		if err != nil {
			return err
		}
		for _, name := range names {
			holders[name] = append(holders[name], f)
		}
		h.takeGivenUpVotes(f)
	}
	seen := map[proof.Hash]bool{}
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		for _, f := range holders[name] {
			bundle, err := f.ReadGivenUp(name)
			if err != nil {
				h.doubt("the file %s of %s cannot be read: %v", name, h.nameOf(f), err)
				continue
			}
			for i := range bundle.Batches {
				if b := &bundle.Batches[i]; !seen[b.Hash] {
					if seen[b.Hash] = true; h.machine.Settled(b) {
						h.Resent += len(b.Events)
					} else if err := each(b); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

func (h *History) takeGivenUpVotes(f *datadir.View) {
	snapshots, unread := f.GivenUpVotes()
	for _, snapshot := range snapshots {
		ordering, err := control.Restore(h.genesis, snapshot)
		if err != nil {
			unread = err
		} else if c := ordering.Cluster(); h.pasts[c.Era().ID] == nil || h.pasts[c.Era().ID].Cluster.Version() < c.Version() {
			h.pasts[c.Era().ID] = &History{Cluster: ordering.Versions().LastTerms().RecalledIn(c), ordering: ordering}
		}
	}
	if unread != nil {
		h.doubt("the given-up votes of %s cannot be read: %v", h.nameOf(f), unread)
	}
}

// eraOf returns that of such a batch, and the last block of it that was kept.
func (h *History) eraOf(b *batch.Batch) (era proof.Hash, kept uint64) {
	kept = h.Height
	for then := range h.Cluster.Eras() {
		if b.Signed(then, b.Hash, b.Signature()) {
			return then.Era().ID, kept
		}
		kept = then.Era().Last
	}
	return era, 0
}

// VotesOf returns a history with the Cluster, Readership and Unpack that such a batch was sent under, as far as any folder has those.
func (h *History) VotesOf(b *batch.Batch) *History {
	era, _ := h.eraOf(b)
	return cmp.Or(h.pasts[era], h)
}

// TopicsOf returns what names the topics of such a batch. A recovery may have given an id to
// another topic, so one that it did not keep is named by its id and the last height that was kept.
func (h *History) TopicsOf(b *batch.Batch) func(wire.TopicID) string {
	_, kept := h.eraOf(b)
	return func(id wire.TopicID) string {
		if topic := h.Cluster.Topic(id); topic != nil && h.ordering.MadeAt(id) <= kept {
			return topic.Name
		}
		return fmt.Sprintf("%d@%d", id, kept)
	}
}

// doubtLostVotes tells of blocks that may have been decided, though no vote log shows them any more.
func (h *History) doubtLostVotes() {
	whole := slices.DeleteFunc(slices.Clone(h.folders), func(f *datadir.View) bool { return f.Votes.MustRejoin() && f.Manifest == nil })
	if len(whole) == 0 {
		h.doubt("every folder's vote log is old or has lost records, so any events after block %d are left out", h.Height)
		return
	}
	// A whole log may be a laggard's, but then a member that went further still has the bundles.
	for _, f := range slices.Concat(h.folders, h.stores) {
		doubted := !f.Label.IsStore() && f.Latest().Height > h.Height // for its checkpoint
		if !doubted && f.Manifest == nil && !anyOf(whole, f.Label.Member) && slices.ContainsFunc(f.Loose(), h.unordered) {
			h.doubt("%s holds events that no block up to %d orders, and its vote log is old, damaged or not given, so they are left out", h.nameOf(f), h.Height)
		}
	}
}

func (h *History) unordered(ref batch.Ref) bool {
	return !h.ordering.Streams().Passed(ref) && h.mayHaveEvents(ref)
}
