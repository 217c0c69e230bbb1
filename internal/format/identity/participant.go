package identity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// A participant is a member with no broker key, and so never has a seat. Any number of them may be hostile.
// The configuration travels whole, so it holds only the key of a participant's CA, and little that one can add alone.

const (
	// CrowdShares is how many members' shares of a block or a server all participants are sure of together.
	CrowdShares = 4
	// MaxParticipantRevoked is MaxRevoked for a participant.
	MaxParticipantRevoked = 16

	// These bound the sums of all allowances. Relays scale batches and bytes down to what they can spare.
	crowdRequests, crowdProducers, crowdWorkers, crowdGroups = 1 << 17, 1 << 15, 1 << 14, 64
	// A participant's part of a server follows its requests, and must cover its workers' heartbeats.
	requestsPerWorker = 8
)

// IsParticipant reports whether an entry, which may be nil, is a participant's.
func IsParticipant(m *wire.Member) bool { return m != nil && len(m.BrokerKey) == 0 }

// Participant is IsParticipant for an id.
func (c *Cluster) Participant(m wire.MemberID) bool { return c.Allowance(m) != nil }

// Allowance returns a participant's with its defaults filled in, or nil for any other member. The caller must not change it.
func (c *Cluster) Allowance(m wire.MemberID) *wire.Allowance {
	if m >= c.Members() {
		return nil
	}
	return c.members[m].allowance
}

// AllowanceOf is Allowance for the entry of a valid configuration.
func AllowanceOf(m *wire.Member) *wire.Allowance {
	if !IsParticipant(m) {
		return nil
	}
	a := &wire.Allowance{}
	_ = wire.Decode(m.Allowance, a)
	a.Requests, a.Batches, a.Bytes = cmp.Or(a.Requests, 50), cmp.Or(a.Batches, 100), cmp.Or(a.Bytes, 4<<20)
	a.Producers, a.Workers, a.Connections = cmp.Or(a.Producers, 8), cmp.Or(a.Workers, 4), cmp.Or(a.Connections, 64)
	return a
}

// Dilution is how many times smaller than a voter's a member's share of a server is, when all want more than there is.
func (c *Cluster) Dilution(m wire.MemberID) int {
	if own := c.Allowance(m); own != nil {
		return max(1, c.crowd.requests/(CrowdShares*int(own.Requests)))
	}
	return 1
}

// Shares is how many members' shares a block can hold.
func (c *Cluster) Shares() int {
	return len(c.members) - c.crowd.ids + min(c.crowd.ids, CrowdShares)
}

// MaxProducers bounds a member's open sessions.
func (c *Cluster) MaxProducers(m wire.MemberID) int {
	return int(cmp.Or(c.Allowance(m).GetProducers(), c.Config.Settings.MaxProducers))
}

// MaxWorkers bounds a member's workers in all groups.
func (c *Cluster) MaxWorkers(m wire.MemberID) int {
	return int(cmp.Or(c.Allowance(m).GetWorkers(), c.Config.Settings.MaxWorkers))
}

// crowd counts the ids of participants, and sums the allowances of those that have not left.
type crowd struct{ ids, requests, producers, workers, groups int }

func crowdOf(entries []*wire.Member, members []member) (all crowd, _ error) {
	for id, m := range members {
		if a := m.allowance; a != nil {
			if all.ids++; !entries[id].Left {
				all.requests, all.producers, all.workers = all.requests+int(a.Requests), all.producers+int(a.Producers), all.workers+int(a.Workers)
				all.groups += int(a.Groups)
			}
		}
	}
	return all, cmp.Or(
		within("the requests of all participants", all.requests, 0, crowdRequests),
		within("the producers of all participants", all.producers, 0, crowdProducers),
		within("the groups of all participants", all.groups, 0, crowdGroups),
		within("the workers of all participants", all.workers, 0, crowdWorkers))
}

func parseParticipant(rules Rules, m *wire.Member) (parsed member, _ error) {
	for i, ca := range [][]byte{m.Ca, m.FormerCa} {
		if key, ok := ToPublicKey(ca); ok && !slices.Contains(parsed.issuers, key) {
			parsed.issuers = append(parsed.issuers, key)
		} else if i == 0 || len(ca) > 0 {
			return parsed, errors.New("the broker key must be 32 bytes, or else it is a participant, whose CA must be sound, new, and in its own name")
		}
	}
	var stated wire.Allowance
	if wire.Decode(m.Allowance, &stated) != nil || !bytes.Equal(wire.Encode(&stated), m.Allowance) {
		return parsed, errors.New("its allowance is malformed")
	}
	if m.Address != "" || len(m.Stores) > 0 || len(m.TopicKeys) > 0 && rules < SixthRules {
		return parsed, errors.New("a participant has no address, no stores, and only the reading key that was voted in")
	}
	a := AllowanceOf(m)
	parsed.allowance = a
	return parsed, cmp.Or(
		within("batches", a.Batches, 1, 1_000_000), within("bytes", a.Bytes, 64<<10, 1<<40), within("groups", a.Groups, 0, VotersGroups),
		within("producers", a.Producers, 1, crowdProducers), within("workers", a.Workers, 1, crowdWorkers), within("connections", a.Connections, 8, 8192),
		within(fmt.Sprintf("with %d workers, requests", a.Workers), a.Requests, requestsPerWorker*a.Workers, crowdRequests),
		within("revoked certificates", len(m.Revoked), 0, MaxParticipantRevoked))
}

// ParticipantCA returns what a configuration holds of a participant's CA. Servers find a caller's member by the name of
// its issuer, so a certificate in another name is returned whole, and no configuration takes that.
func ParticipantCA(name string, der []byte) []byte {
	if ca, err := readCertificate(der); err == nil && ca.name == name {
		return ca.key[:]
	}
	return der
}

// differsOnlyInParticipants reports whether a list of members has the contacts of an earlier one, but for those.
func differsOnlyInParticipants(later, earlier []*wire.Member) bool {
	same := func(a, b *wire.Member) bool { return SameContact(a, b) || IsParticipant(a) && IsParticipant(b) }
	return len(later) >= len(earlier) && slices.EqualFunc(later[:len(earlier)], earlier, same) &&
		!slices.ContainsFunc(later[len(earlier):], func(m *wire.Member) bool { return !IsParticipant(m) })
}

// sameBrokers reports whether two configurations have one roster, and the same contacts but for participants'.
func sameBrokers(earlier, later *Cluster) bool {
	return SameRoster(earlier, later) && differsOnlyInParticipants(later.Config.Members, earlier.Config.Members)
}
