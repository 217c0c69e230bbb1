package identity

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Limits narrow a certificate to the topics, groups and producer names that they list. Each is an
// organisational unit such as "topic:payments", in which a last '*' stands for any ending. A build
// that has no limits takes one for an unknown role, and so refuses the certificate.
//
// The value is those units, sorted and joined by spaces. Empty, it limits nothing.
type Limits string

// Kind is what a limit names.
type Kind string

// The values are part of the certificate profile.
const (
	KindTopic    Kind = "topic:"
	KindGroup    Kind = "group:"
	KindProducer Kind = "producer:"
)

// limitedRoles are those that limits can narrow. The others act for a whole member.
const limitedRoles = Producer | Worker | Reader

// ParseUnits reads a certificate's organisational units.
func ParseUnits(units []string) (Roles, Limits, error) {
	var names, limits []string
	for _, unit := range units {
		kind, pattern, _ := strings.Cut(unit, ":")
		if !slices.Contains([]Kind{KindTopic, KindGroup, KindProducer}, Kind(kind+":")) || kind == unit {
			names = append(names, unit)
			continue
		}
		if owner := OwnerOf(pattern); kind == "group" && CheckName("member", owner) == nil {
			pattern = pattern[len(owner)+1:]
		}
		if err := CheckName(kind, strings.TrimSuffix(pattern, "*")); err != nil && pattern != "*" {
			return 0, "", err
		}
		limits = append(limits, unit)
	}
	roles, err := ParseRoles(names)
	switch {
	case err != nil || len(limits) == 0:
		return roles, "", err
	case roles&^limitedRoles != 0:
		return 0, "", fmt.Errorf("a limited certificate can hold only the roles %v", limitedRoles)
	case !slices.ContainsFunc(limits, func(unit string) bool { return strings.HasPrefix(unit, string(KindTopic)) }):
		return 0, "", errors.New("a limited certificate has only what it names, so it must name a topic")
	}
	slices.Sort(limits)
	return roles, Limits(strings.Join(slices.Compact(limits), " ")), nil
}

// Units lists the limits as certificates spell them.
func (l Limits) Units() []string { return strings.Fields(string(l)) }

// Allow reports whether the limits leave their holder a name. Anyone may open a producer without one.
func (l Limits) Allow(kind Kind, name string) bool {
	if l == "" || kind == KindProducer && name == "" {
		return true
	}
	for unit := range strings.SplitSeq(string(l), " ") {
		if pattern, ok := strings.CutPrefix(unit, string(kind)); ok {
			if start, open := strings.CutSuffix(pattern, "*"); pattern == name || open && strings.HasPrefix(name, start) {
				return true
			}
		}
	}
	return false
}

// Denial is nil if the peer's limits allow a name.
func (p Peer) Denial(kind Kind, name string) *wire.Refusal {
	if p.Limits.Allow(kind, name) {
		return nil
	}
	return wire.Refuse(wire.Refusal_DENIED, "certificate %s is limited to %s, and lacks %s%.64s", p.Name, p.Limits, kind, name)
}

// TopicDenial is Denial for a topic's id.
func (c *Cluster) TopicDenial(p Peer, topics ...wire.TopicID) *wire.Refusal {
	for _, topic := range topics {
		if denial := p.Denial(KindTopic, c.Topic(topic).GetName()); denial != nil {
			return denial
		}
	}
	return nil
}

// HistoryDenial is Denial for a group's history. A certificate that names no group may see that of all its topics' groups.
func (p Peer) HistoryDenial(group string) *wire.Refusal {
	if !slices.ContainsFunc(p.Limits.Units(), func(unit string) bool { return strings.HasPrefix(unit, string(KindGroup)) }) {
		return nil
	}
	return p.Denial(KindGroup, group)
}

// Dictionaries are kept for ever, so all of them together have at most 1 MiB.
const (
	MaxDictionarySize = 16 << 10
	MaxDictionaries   = 64
)
