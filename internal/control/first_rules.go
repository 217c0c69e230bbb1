package control

import "github.com/tallyway/tallylog/internal/identity"

// firstRules reports whether the next block falls under the first rules. Those take all
// time from calendars, let any report count for ever, order requests under any certificate
// only to refuse them, and let one proposal replace any number of members' keys.
func (s *State) firstRules() bool { return s.cluster.Rules() == identity.FirstRules }
