package member

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// KnownRevoked is for a folder that cannot ask the cluster. It goes by what was revoked from here, and by the cluster file.
func (f *Folder) KnownRevoked() (func(identity.Peer) bool, error) {
	noted, err := config.ReadRevoked(config.RevokedPath(f.Dir, f.Card.Name))
	serials := slices.Collect(slices.Chunk(noted, len(identity.Serial{})))
	known, self, unread := f.cluster() // there is none before the founding
	return func(p identity.Peer) bool {
		p.Member = self
		return unread == nil && known.Cluster.KeyRevoked(p) || slices.ContainsFunc(serials, func(serial []byte) bool { return identity.Serial(serial).Ends(p) })
	}, err
}

// ExpiredReaders returns a certificate of each key whose certificates for reading, of those here, have all expired.
func (f *Folder) ExpiredReaders(now time.Time) (expired []identity.Peer, _ error) {
	holders, _, err := f.Certificates()
	if err != nil {
		return nil, err
	}
	for _, holder := range holders {
		sameKey := func(p identity.Peer) bool { return p.Key == holder.Key }
		valid := func(p identity.Peer) bool {
			return sameKey(p) && p.Roles.Has(ReadingRoles) && now.UnixNano() <= p.NotAfter
		}
		if holder.Roles.Has(ReadingRoles) && !slices.ContainsFunc(holders, valid) && !slices.ContainsFunc(expired, sameKey) {
			expired = append(expired, holder)
		}
	}
	return expired, nil
}
