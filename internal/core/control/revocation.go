package control

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// A stolen key can fill all that its member's clients share. So the revocation that would
// end it goes first, and has room of its own.

// RevocationRoom is how far revocations may pass a bound on a member's waiting requests.
const RevocationRoom = 16

// IsRevocation reports whether a request is an admin's revocation.
func IsRevocation(r *identity.Request) bool {
	return r.Body.GetRevoke() != nil && r.Peer.Roles.Has(identity.Admin)
}

// revocationsIn returns the revocations that lead a queue.
func revocationsIn(requests []*identity.Request) []*identity.Request {
	if i := slices.IndexFunc(requests, func(r *identity.Request) bool { return !IsRevocation(r) }); i >= 0 {
		return requests[:i]
	}
	return requests
}

// firstRevocations returns those of them that have room of their own.
func firstRevocations(queue []*identity.Request) []*identity.Request {
	return revocationsIn(queue[:min(len(queue), RevocationRoom)])
}

// placeOfRevocation puts one key's first ahead of another's second, since the stolen key may be an admin's.
func placeOfRevocation(queue []*identity.Request, author identity.PublicKey) int {
	front := firstRevocations(queue)
	by := func(key identity.PublicKey) func(*identity.Request) bool {
		return func(r *identity.Request) bool { return r.Peer.Key == key }
	}
	if !slices.ContainsFunc(front, by(author)) {
		for place, r := range front {
			if slices.ContainsFunc(front[:place], by(r.Peer.Key)) {
				return place
			}
		}
	}
	return len(revocationsIn(queue))
}

// adminsRoom is how many more used ids an author may have than others of its member. It also lets
// admins vote for new rules once block time has jumped under the first, after which no id expires.
func adminsRoom(author identity.Peer) int {
	if author.Roles.Has(identity.Admin) {
		return 4096
	}
	return 0
}
