package config

import (
	"regexp"
	"strconv"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Recovery is one that the cluster had been through when its file was exported. Nothing
// proves it, so it serves only to refuse the proofs and exports of blocks that it gave up.
type Recovery struct {
	Height uint64 `toml:"height"`
	Term   uint64 `toml:"term"`
	Steady int64  `toml:"steady"`
	// KeptUntil is the latest time of a block that it kept.
	KeptUntil int64 `toml:"kept_until"`
}

// After returns the file with these recoveries, unless it knows of a later one.
func (f ClusterFile) After(recoveries control.Recoveries) ClusterFile {
	if recoveries.Term() > f.Recovered().Term() {
		f.Recoveries = nil
		for _, r := range recoveries {
			f.Recoveries = append(f.Recoveries, Recovery{r.GetHeight(), r.GetTerm(), r.GetSteady(), r.GetKeptUntil()})
		}
	}
	return f
}

// AfterUnlisted returns the file with the term of an unlisted recovery, unless it knows of a later one.
func (f ClusterFile) AfterUnlisted(term uint64) ClusterFile {
	f.Unlisted = max(f.Unlisted, term)
	return f
}

// Noting returns the file with no more of its recoveries, or of a later one, than an earlier release can read.
func (f ClusterFile) Noting(term uint64) ClusterFile {
	f.Noted = max(f.Noted, f.Recovered().Term(), term)
	f.Recoveries, f.Unlisted = nil, 0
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
		recoveries = append(recoveries, &wire.Recovery{Height: r.Height, Term: r.Term, Steady: r.Steady, KeptUntil: r.KeptUntil})
	}
	return recoveries
}
