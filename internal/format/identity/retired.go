package identity

import "fmt"

// The first three versions of the rules are retired. Brokers still replay them, agree under them, serve reads
// and take the vote that ends them, but let no new work in. No block is invalid for that, since the releases
// that had those rules would accept it. Code outside core and format asks these methods, and names no such version.

// Retired reports whether the rules are too old for sends, joins and groups with a start.
func (r Rules) Retired() bool { return r < FourthRules }

// TakesWork returns the refusal of a send or a join under retired rules, and otherwise nil.
func (t *Trust) TakesWork() error {
	if rules := t.Cluster().Rules(); rules < t.OldestRules {
		return fmt.Errorf("the cluster follows version %d of the rules, under which it takes no new work: run tallylog cluster upgrade", rules)
	}
	return nil
}

// KeepHistory reports whether changes of the configuration are recorded, and groups have ids.
func (r Rules) KeepHistory() bool { return r > FirstRules }

// HavePrivateTopics reports whether members have reading keys, and a topic with a list of readers is encrypted.
func (r Rules) HavePrivateTopics() bool { return r >= ThirdRules }

// ListRecoveries reports whether every recovery is in a list, which brokers tell all clients.
func (r Rules) ListRecoveries() bool { return r >= ThirdRules }

// PageProposals reports whether the list of proposals is cut to a size that can be sent.
func (r Rules) PageProposals() bool { return r >= ThirdRules }

// ReportedBytes picks what a report says of its broker's disk: the bytes that bundles take, the room for more, or nothing.
func (r Rules) ReportedBytes(bundles, room uint64) uint64 {
	switch {
	case r == FirstRules:
		return bundles
	case r.Retired():
		return 0
	}
	return room
}
