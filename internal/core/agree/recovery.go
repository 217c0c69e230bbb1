package agree

// RecoveryGap is how far a recovery skips ahead: more terms than any brokers can have passed
// unseen at one height, so that none votes again where it has forgotten a vote.
const RecoveryGap = 1 << 20

// Supersedes reports whether a recovery lies between two terms.
func Supersedes(later, earlier uint64) bool { return later > earlier && later-earlier > RecoveryGap/2 }
