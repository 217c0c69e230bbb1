package config

import (
	"errors"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Recovery is one that an earlier release made, within the first era. Nothing proves it. It only keeps
// proofs and exports of that era from being believed, and so a false one can make nothing false pass.
type Recovery struct {
	Height uint64 `toml:"height"`
	Term   uint64 `toml:"term"`
	Steady int64  `toml:"steady"`
	// KeptUntil is the latest time of a block that it kept.
	KeptUntil int64 `toml:"kept_until"`
	// Decided is a height up to which it replaced no block.
	Decided uint64 `toml:"decided,omitempty"`
}

// Doubts returns the file's recoveries within the first era, beginning with any that went unlisted.
func (f ClusterFile) Doubts() (recoveries control.Recoveries) {
	for _, r := range f.Recoveries {
		recoveries = append(recoveries, &wire.Recovery{Height: r.Height, Term: r.Term, Steady: r.Steady, KeptUntil: r.KeptUntil, Decided: r.Decided})
	}
	return recoveries.WithUnlisted(f.Unlisted)
}

// Doubting returns the file with these Doubts in the place of its own.
func (f ClusterFile) Doubting(doubts control.Recoveries) ClusterFile {
	f.Recoveries, f.Unlisted = nil, 0
	for _, r := range doubts {
		if r.GetHeight() == 0 {
			f.Unlisted = r.GetTerm()
		} else {
			f.Recoveries = append(f.Recoveries, Recovery{r.GetHeight(), r.GetTerm(), r.GetSteady(), r.GetKeptUntil(), r.GetDecided()})
		}
	}
	return f
}

// After is Doubting, unless the file knows of a later recovery.
func (f ClusterFile) After(doubts control.Recoveries) ClusterFile {
	if doubts.Term() > f.Doubts().Term() {
		return f.Doubting(doubts)
	}
	return f
}

// CheckDraft refuses a draft that tells of a past, which the fingerprint would not cover.
func (f ClusterFile) CheckDraft() error {
	if len(f.Recoveries) > 0 || f.Unlisted != 0 || len(f.Changes) > 0 {
		return errors.New("it lists a recovery or a change, which a cluster that is yet to be founded cannot have had: get the draft assembled again")
	}
	return nil
}
