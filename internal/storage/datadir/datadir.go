package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/votelog"
)

// Votes is agreement's log.
type Votes = votelog.Log

// Anchor is what lets Votes tell that it is an old copy.
type Anchor = votelog.Anchor

// VoteRecord is one entry of Votes.
type VoteRecord = votelog.Record

// TendPeriod is how often to call Tend.
const TendPeriod = 100 * time.Millisecond

// Errors, by what the caller should do.
var (
	// ErrMissing means that this broker does not have the data now: ask another.
	ErrMissing = bundlelog.ErrMissing
	// ErrElsewhere is an ErrMissing for a bundle that one of the member's stores may have.
	ErrElsewhere = fmt.Errorf("%w, unless in a store", ErrMissing)
	// ErrDamaged is like ErrMissing. The store has noted the damage as a gap.
	ErrDamaged = disk.ErrDamaged
	// ErrTrimmed means that retention has removed the data from every broker.
	ErrTrimmed = errors.New("removed by retention")
	// ErrFull means that there is no room now: try again later.
	ErrFull = disk.ErrFull
)

// IsAbsent reports whether an error means that the data must be had from another broker.
func IsAbsent(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

// Dir is an open data folder. It holds no file open, and needs no closing.
type Dir struct {
	Votes   *Votes
	Bundles *Bundles
	History *History

	reserve *reserve
	catalog *catalog

	checkpointing  sync.Mutex             // held while checkpoints are written or removed
	checkpoints    []uint64               // heights, rising
	recent         atomic.Pointer[[]mark] // the newest few that are known to be sound; never empty
	stable, copied atomic.Uint64          // kept in each checkpoint
	proven         atomic.Uint64          // likewise
	scrub          scrubber
	extracting     extracting
	elsewhere      elsewhere
	before         *lru.Cache[proof.Hash, Gap] // what NoteSummary has led to

	sign func(control.Checkpoint) []byte
	// These are as the folder was found.
	signature []byte
	unproved  bool
}

// Create lays out the folder of a broker in a new cluster. It is the only way to get
// a vote log that may be trusted without a rejoin, and refuses a folder in use.
func Create(folder disk.FS, cluster proof.Hash, member wire.MemberID) error {
	names, err := folder.List()
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(names, func(name string) bool { return name != "lost+found" }); i >= 0 {
		return fmt.Errorf("%w: a new cluster needs an empty one, and this holds %s", ErrForeign, names[i])
	}
	if err := disk.WriteFile(folder, labelName, Label{Format, cluster, member}.file()); err != nil {
		return err
	}
	return votelog.Create(folder)
}

// Vouch follows Create, if no other folder was made where the broker's keys were.
func Vouch(folder disk.FS, birthOf disk.BirthOf) error { return votelog.Vouch(folder, birthOf) }

// IsOriginal reports whether a folder that is not open is known to be no copy.
func IsOriginal(folder disk.FS, a Anchor) (bool, error) { return votelog.IsOriginal(folder, a) }

// Adopt has a folder that is not open take its files for the originals, though they may be copies.
func Adopt(folder disk.FS, a Anchor) error { return votelog.Adopt(folder, a) }

// Open recovers a folder. One of another cluster, broker or format is left as it
// is, with ErrForeign. An empty one opens with the must-rejoin mark set, and so does a backup.
func Open(folder disk.FS, cluster proof.Hash, member wire.MemberID) (*Dir, error) {
	label := Label{Format, cluster, member}
	readable, exact, err := checkLabel(folder, label)
	if err != nil {
		return nil, err
	}
	if err := restoreIfBackup(folder, label); err != nil {
		return nil, err
	}
	names, err := sweep(folder)
	if err != nil {
		return nil, err
	}
	s, err := load(folder, names)
	if err != nil {
		return nil, err
	}
	if latest := s.Latest().Height; latest > 0 {
		// In a slow copy, later places may name bundles that it lacks. The scan has found those that it has.
		s.Bundles.places.distrustAbove(latest)
	}
	if err := s.Bundles.noteAbsent(s.Bundles.places.present().between(s.History.Floor(), s.Bundles.log.GoneUpTo())); err != nil {
		return nil, err
	}
	if err := errors.Join(s.reserve.resume(names), s.Bundles.log.Resync()); err != nil {
		return nil, err
	}
	if s.Votes, err = votelog.Open(overwriting{s.reserve.votes}, names); err != nil {
		return nil, err
	}
	if !readable {
		if err := s.Votes.SetMustRejoin(true); err != nil {
			return nil, err
		}
	}
	if !exact {
		s.Bundles.unwritten = &label
	}
	if err := s.Bundles.writeLabel(); err != nil {
		return nil, err
	}
	return s, nil
}

// load reads all but the vote log. It changes no file.
func load(folder disk.FS, names []string) (*Dir, error) {
	s := &Dir{reserve: newReserve(folder, true)}
	s.before, _ = lru.New[proof.Hash, Gap](maxChaptersSearched) // fails only for a size below 1
	s.catalog = newCatalog(s.reserve, names)
	stored, summary, err := s.findCheckpoints(names)
	if err != nil {
		return nil, err
	}
	own := &Store{reserve: s.reserve, places: newPlaceFiles(s.reserve, names, false, func(k key) { s.Doubt(k.height) })}
	if err := own.openLog(names, stored.GetManifest(), max(s.Latest().Height, s.catalog.known.top())); err != nil {
		return nil, err
	}
	s.Bundles = newBundles(own, s.catalog, s.Proven)
	s.History = &History{bundles: s.Bundles, catalog: s.catalog, extracts: newExtracts(s.catalog, names), open: chapter.NewDraft(summary)}
	s.History.extracts.voted = s.History.Voted
	s.extracting.writer = &extractWriter{extracts: s.History.extracts, reserve: s.reserve, log: own.log, refused: map[wire.TopicID]uint64{}}
	s.signature, s.unproved = stored.GetSignature(), slices.Contains(names, unprovedName)
	s.elsewhere.stores = stored.GetStores()
	s.History.floor.Store(stored.GetFloor())
	if summary != nil {
		s.History.follow(summary.Floors.GetAll(), summary.Floors)
	}
	own.scrub.done.Store(stored.GetScrubbed())
	s.stable.Store(stored.GetStable())
	s.copied.Store(stored.GetCopied())
	s.proven.Store(cmp.Or(stored.GetProven(), stored.GetStable()))
	return s, nil
}

// sweep removes half-written files, and returns the names of the rest once they are durable, with their
// contents. A killed process may have left some unsynced, and whatever moved or restored the folder left all so.
func sweep(folder disk.FS) ([]string, error) {
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	whole := names[:0]
	for _, name := range names {
		if !strings.HasSuffix(name, disk.TempSuffix) {
			whole = append(whole, name)
		} else if err := folder.Remove(name); err != nil {
			return nil, err
		}
	}
	if err := syncAll(folder, whole); err != nil {
		return nil, err
	}
	return whole, folder.SyncDir()
}

// manyFiles take about a second to sync one by one. Fewer are not worth waiting for other programs' writes.
const manyFiles = 4096

func syncAll(folder disk.FS, names []string) error {
	if len(names) >= manyFiles {
		if err := folder.SyncDisk(); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	for _, name := range names {
		if err := syncFound(folder, name); err != nil {
			return err
		}
	}
	return nil
}

// syncFound passes over what cannot be one of the folder's sound files, such as lost+found.
func syncFound(folder disk.FS, name string) error {
	f, err := folder.Open(name, disk.Cached)
	if errors.Is(err, syscall.EISDIR) || errors.Is(err, fs.ErrPermission) || errors.Is(disk.AsDamage(name, err), ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
