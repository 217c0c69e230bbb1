package sim

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// SoundKeys says that a member publishes only sound reading keys, under its CA's signature and at the stated rate.
const SoundKeys check.Promise = "sound-keys"

// A member may publish so many at once, and then one in this long.
const (
	publicationsBurst = 16
	publicationsEvery = 10 * time.Minute
)

// publish moves the private topic to a new generation for one member, as a revocation does.
func (s *secrets) publish() {
	admin := pick(s.run.rand, s.run.admins)
	c, m := admin.Trust.Cluster(), admin.Credential.Member
	s.submit(admin, s.publication(c, m, s.nextKeys(c, m)), func() { s.run.result.Fired["topic key published"]++ })
}

// nextKeys come from the member's latest reading key, or now and then from a new one.
func (s *secrets) nextKeys(c *identity.Cluster, m wire.MemberID) [][]byte {
	if len(s.keys[m]) == 0 || s.run.rand.IntN(3) == 0 {
		s.newKey(m)
	}
	base, generation := s.keys[m][len(s.keys[m])-1], identity.KeyInForce(c.Member(m), secretsName).Generation+1
	return identity.EncodeTopicKeys([]identity.TopicKey{
		{Public: base.PublicKey().Bytes()},
		{Topic: secretsName, Generation: generation, Public: private.Derive(base, secretsName, generation).PublicKey().Bytes()},
	})
}

func (s *secrets) publication(c *identity.Cluster, m wire.MemberID, entries [][]byte) *wire.Request {
	request, err := c.Publish(s.run.keys.Authority(m).Signer, m, entries)
	if err != nil {
		panic(err)
	}
	return request
}

func (s *secrets) submit(c *client.Client, request *wire.Request, applied func()) {
	c.Submit(request, requestDeadline, func(_ *wire.Result, err error) {
		if err == nil {
			applied()
		}
	})
}

// addKeyVandal has one member publish junk, and sound keys as fast as it can, from some time until the calm.
func (s *secrets) addKeyVandal() {
	r := s.run
	m, from, applied := wire.MemberID(pick(r.rand, r.keys.Cluster.Config.Groups[0].Members)), between(r.rand, 0, 3*time.Second), 0
	r.addClientAs("key-vandal", r.keys.Credential(m, identity.Admin), func(_ *node, c *client.Client) {
		began := r.Elapsed()
		loop.Every(c.Loop, 100*time.Millisecond, func() {
			cluster := c.Trust.Cluster()
			if r.calm || r.Elapsed() < began+from {
				return
			}
			if !identity.NamesReadingKeys(cluster.Config) {
				c.Describe(requestDeadline, func(*wire.ClusterInfo, error) {})
				return
			}
			entries := s.nextKeys(cluster, m)
			if r.rand.IntN(3) == 0 {
				r.result.Fired["junk published"]++
				s.submit(c, s.junk(cluster, m, entries), func() { r.violate(SoundKeys, "member %d published junk", m) })
				return
			}
			s.submit(c, s.publication(cluster, m, entries), func() {
				r.result.Fired["topic key flooded"]++
				// A disaster may give up what was counted.
				if applied++; applied > publicationsAllowed(cluster, m, r.Elapsed()) && r.result.Fired["disaster"] == 0 {
					r.violate(SoundKeys, "member %d published %d times in %v", m, applied, r.Elapsed())
				}
			})
		})
	})
}

// publicationsAllowed has the manual's limit. From the eighth rules, each revocation earns one more, up to a second burst.
func publicationsAllowed(c *identity.Cluster, m wire.MemberID, elapsed time.Duration) int {
	allowed := publicationsBurst + int(elapsed/publicationsEvery)
	if c.Rules() >= identity.EighthRules {
		allowed += min(len(c.Member(m).GetRevoked()), publicationsBurst)
	}
	return allowed
}

func (s *secrets) junk(c *identity.Cluster, m wire.MemberID, entries [][]byte) *wire.Request {
	switch rand := s.run.rand; rand.IntN(5) {
	case 0:
		clear(entries[1][:32]) // of low order
	case 1:
		slices.Reverse(entries)
	case 2:
		entries[1] = entries[1][:rand.IntN(36)]
	case 3:
		m = (m + 1) % c.Members() // as if it replayed another's
	default:
		request := s.publication(c, m, entries)
		request.GetRevoke().Publication[rand.IntN(64)+8]++
		return request
	}
	return s.publication(c, m, entries)
}
