package agree

import "time"

// RecoveryGap is how far a recovery skips ahead: more terms than any brokers can have passed
// unseen at one height, so that none votes again where it has forgotten a vote.
const RecoveryGap = 1 << 20

// lastDatedTerm is above what TermAt gives for two centuries.
const lastDatedTerm = 1 << 53

// TermAt returns the least term for a recovery that is planned at a time. It rises by a gap each second.
func TermAt(planned time.Time) uint64 { return uint64(max(planned.Unix(), 0)) * RecoveryGap }

// Supersedes reports whether a recovery lies between two terms.
func Supersedes(later, earlier uint64) bool { return later > earlier && later-earlier > RecoveryGap/2 }
