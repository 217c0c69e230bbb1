package config

import (
	"errors"
	"regexp"
	"strconv"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Recovery is one that the cluster had been through when its file was exported. It serves to refuse the proofs and exports
// of blocks that it gave up. Nothing proves it, and a false one hides the true ones, so it is never copied to another file.
type Recovery struct {
	Height uint64 `toml:"height"`
	Term   uint64 `toml:"term"`
	Steady int64  `toml:"steady"`
	// KeptUntil is the latest time of a block that it kept.
	KeptUntil int64 `toml:"kept_until"`
	// Decided is a height up to which it replaced no block.
	Decided uint64 `toml:"decided,omitempty"`
}

// After returns the file with these recoveries, unless it knows of a later one.
func (f ClusterFile) After(recoveries control.Recoveries) ClusterFile {
	if recoveries.Term() > f.Recovered().Term() {
		return f.Listing(recoveries, f.Unlisted)
	}
	return f
}

// Listing returns the file with these recoveries in the place of its own.
func (f ClusterFile) Listing(recoveries control.Recoveries, unlisted uint64) ClusterFile {
	f.Recoveries, f.Unlisted = nil, unlisted
	for _, r := range recoveries {
		f.Recoveries = append(f.Recoveries, Recovery{r.GetHeight(), r.GetTerm(), r.GetSteady(), r.GetKeptUntil(), r.GetDecided()})
	}
	return f
}

// CheckDraft refuses a draft that tells of a past, which the fingerprint would not cover.
func (f ClusterFile) CheckDraft() error {
	if len(f.Recoveries) > 0 || f.Unlisted != 0 || f.Noted != 0 || len(f.Changes) > 0 {
		return errors.New("it lists a recovery or a change, which a cluster that is yet to be founded cannot have had: get the draft assembled again")
	}
	return nil
}

// AfterUnlisted returns the file with the term of an unlisted recovery, unless it knows of a later one.
func (f ClusterFile) AfterUnlisted(term uint64) ClusterFile {
	f.Unlisted = max(f.Unlisted, term)
	return f
}

// Noting returns the file with no more of its recoveries than an earlier release can read.
func (f ClusterFile) Noting(term uint64) ClusterFile {
	f.Recoveries, f.Unlisted, f.Noted = nil, 0, term
	return f
}

var note = regexp.MustCompile(`(?m)^\s*# exported_after_recovery = (\d+)`)

// notedIn reads the comment that Noted is written as.
func notedIn(text []byte) (term uint64) {
	if found := note.FindSubmatch(text); found != nil {
		term, _ = strconv.ParseUint(string(found[1]), 10, 63) // or the most that TOML holds
	}
	return term
}

// Doubts returns the recoveries that proofs are judged by.
func (f ClusterFile) Doubts() control.Recoveries { return f.Recovered().WithUnlisted(f.Unlisted) }

// Recovered returns the recoveries in the file.
func (f ClusterFile) Recovered() (recoveries control.Recoveries) {
	for _, r := range f.Recoveries {
		recoveries = append(recoveries, &wire.Recovery{Height: r.Height, Term: r.Term, Steady: r.Steady, KeptUntil: r.KeptUntil, Decided: r.Decided})
	}
	return recoveries
}
