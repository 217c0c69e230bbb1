package config

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Barred is a member's ban and revocations, as they stood when a file was exported. Nothing proves it. It
// only keeps a signature from being believed offline, and so a false one can make nothing false pass.
type Barred struct {
	Member string `toml:"member"`
	Banned bool   `toml:"banned,omitempty"`
	// Revoked has serial numbers, end to end.
	Revoked Base64 `toml:"revoked,omitempty"`
}

// BarredAsIn returns the file with the bans and revocations of a configuration. Programs that lack the sixth rules could not read those.
func (f ClusterFile) BarredAsIn(c *identity.Cluster) ClusterFile {
	f.Barred = nil
	for _, m := range c.Config.Members {
		if c.Rules() >= identity.SixthRules && (m.Banned || len(m.Revoked) > 0) {
			f.Barred = append(f.Barred, Barred{m.Name, m.Banned, slices.Concat(m.Revoked...)})
		}
	}
	return f
}

// Barring returns a configuration from a chain, with the file's revocations, and with its bans in the place of any that may since have been lifted.
func (f ClusterFile) Barring(c *identity.Cluster) (*identity.Cluster, error) {
	barred := map[string]Barred{}
	for _, b := range f.Barred {
		barred[b.Member] = b
	}
	c = c.WithoutBans()
	for _, m := range c.Config.Members {
		m.Banned = barred[m.Name].Banned
	}
	if len(barred) == 0 {
		return c, nil
	}
	return c.Revoking(func(m wire.MemberID) [][]byte {
		return slices.Collect(slices.Chunk([]byte(barred[c.Member(m).Name].Revoked), len(identity.Serial{})))
	})
}
