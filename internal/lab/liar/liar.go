// Package liar makes a real broker or store hostile, by wrapping its network and disk with
// code that has its keys. Nothing that ships may import it.
//
// A lie is a function in the table of lies that taps a channel or wraps the disk.
// It keeps the rules of package loop, so it runs in the simulator too. It must be
// honest while Active is false, and must count each time that it is told.
package liar

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/server"
)

// lies has every lie by name. Each function is given the way to count it.
var lies = map[string]func(l *liar, told func()){
	"garble":            garble,
	"forge":             forge,
	"reorder":           reorder,
	"withhold":          withhold,
	"report-unstored":   reportUnstored,
	"call-silent":       callSilent,
	"mislead-workers":   misleadWorkers,
	"send-to-few":       sendToFew,
	"send-to-one":       sendToOne,
	"propose-unheld":    proposeUnheld,
	"deny-eager":        denyEager,
	"send-gaps":         sendGaps,
	"skip-batches":      skipBatches,
	"forge-results":     forgeResults,
	"replay-batches":    replayBatches,
	"deny-bundles":      denyBundles,
	"forge-bundles":     forgeBundles,
	"forge-repairs":     forgeRepairs,
	"stall-repairs":     stallRepairs,
	"flood-pulls":       floodPulls,
	"stale-ranges":      staleRanges,
	"deny-data":         denyData,
	"drip":              drip,
	"withhold-vouchers": withholdVouchers,
	"vouch-for-anyone":  vouchForAnyone,
	"equivocate":        equivocate,
	"censor":            censor,
	"replay-requests":   replayRequests,
	"replay-reports":    replayReports,
	"pad-blocks":        padBlocks,
	"hurry-time":        hurryTime,
	"lead-slowly":       leadSlowly,
	"starve":            starve,
	"complain":          complain,
	"complain-far":      complainFar,
	"deny-voting":       denyVoting,
	"forge-manifests":   forgeManifests,
	"send-manifests":    sendManifests,
	"pose-as-store":     poseAsStore,
	"misreport":         misreport,
}

// OfARelay returns those of the named lies that a standalone relay can tell.
func OfARelay(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !slices.Contains([]string{"send-to-few", "send-to-one", "send-gaps", "replay-batches", "skip-batches", "forge-results"}, name)
	})
}

// Names lists the lies.
func Names() []string { return slices.Sorted(maps.Keys(lies)) }

// Check refuses names that are not those of lies.
func Check(names []string) error {
	for _, name := range names {
		if lies[name] == nil {
			return fmt.Errorf("there is no lie %q; there are %s", name, strings.Join(Names(), ", "))
		}
	}
	return nil
}

// Config is a broker's host and keys, and what it is to do with them.
type Config struct {
	Loop       loop.Loop
	Network    transport.Network
	Disk       disk.FS
	Trust      *identity.Trust
	Credential *identity.Credential
	Notary     *identity.Notary

	// Lies must have passed Check.
	Lies []string
	// Gang is every hostile member, this one too.
	Gang []wire.MemberID
	// Active says whether to lie now. It must be safe from any goroutine.
	Active func() bool
	Tally  *Tally
}

// liar is a Config whose Network and Disk each lie wraps once more.
type liar struct {
	Config
	deceits []deceit
}

// Wrap returns the network and disk to start the broker or store with.
func Wrap(cfg Config) (transport.Network, disk.FS) {
	l := &liar{Config: cfg}
	names := slices.Clone(cfg.Lies)
	// The first lie is the last to see a frame go out, and the others expect sound frames.
	if i := slices.Index(names, "garble"); i > 0 {
		names[0], names[i] = names[i], names[0]
	}
	for _, name := range names {
		lies[name](l, func() { cfg.Tally.Add(name) })
	}
	return l.Network, l.Disk
}

// Corrupt is Wrap for a real server. It takes the loop, network, disk and keys from the host.
func Corrupt(host *server.Host, cfg Config) {
	cfg.Loop, cfg.Network, cfg.Disk = host.Loop, host.Network, host.Disk
	cfg.Trust, cfg.Credential, cfg.Notary = host.Trust, host.Credential, host.Notary
	host.Network, host.Disk = Wrap(cfg)
}

// Tally counts acts by name. Its zero value is ready, and it is safe for concurrent use.
type Tally struct {
	mu     sync.Mutex
	counts map[string]uint64
}

// Add counts one act.
func (t *Tally) Add(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]uint64{}
	}
	t.counts[name]++
}

// Counts returns a copy of the counts.
func (t *Tally) Counts() map[string]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.counts)
}

// notary signs in the era that the broker is in, or its lies would end at a recovery.
func (c *Config) notary() *identity.Notary { return c.Notary.In(c.Trust.Cluster().Era()) }
