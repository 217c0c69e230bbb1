package archive

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestEveryMissingOrChangedObjectIsNamedMisleadsNoReaderAndIsMendedByACopy(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(258)
		c.trimmed, c.listed = 240, c.seal(239).Height
		sound, random := c.archive(newMemory()), rand.New(rand.NewPCG(1, 0))
		names := sound.names()
		for i, name := range names {
			object := sound.objects[name]
			changes := [][]byte{nil, {}, object[:len(object)-1], sound.objects[names[(i+1)%len(names)]]}
			for range 3 {
				flipped := slices.Clone(object)
				flipped[random.IntN(len(object))] ^= 0x80 >> random.IntN(1+7*min(i, 1))
				changes = append(changes, flipped)
			}
			for _, changed := range changes {
				b := sound.clone()
				if b.objects[name] = changed; changed == nil {
					delete(b.objects, name)
				}
				wantError(c, c.verify(b), name)
				for _, s := range []Selection{c.everyLane(Range{To: math.MaxUint64}), c.ofKey("hot")} {
					if t, err := Open(c.Context(), b, c.chain(), topic); err == nil {
						want, _ := c.read(c.open(sound), s)
						if got, err := c.read(t, s); !slices.Equal(got, want[:len(got)]) || err == nil && len(got) < len(want) {
							c.Fatalf("with a change to %s, a reader gets %v", name, got)
						}
					}
				}
				if len(changed) < len(object) {
					_, faults := Copy(c.Context(), sound, b, c.chain(), nil)
					must(c, errors.Join(append(faults, c.verify(b))...))
				}
			}
		}
	})
}

func TestVerifyCatchesWhatOnlyAnArchiverVouchesFor(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(4)
		sound := c.archive(newMemory())
		for _, lie := range []struct {
			fault string
			edit  func(*wire.ArchiveHead, *Archiver)
		}{
			{"not the index of its steps", func(h *wire.ArchiveHead, _ *Archiver) { h.Indexes[1].Root = nil }},
			{"not the index of its steps", func(h *wire.ArchiveHead, _ *Archiver) {
				h.Indexes[1].Id, h.Indexes[1].Root = h.Indexes[0].Id, h.Indexes[0].Root
			}},
			{"steps before it are missing", func(h *wire.ArchiveHead, _ *Archiver) { h.First = 1 }},
			{"steps before it are missing", func(h *wire.ArchiveHead, unlisted *Archiver) {
				h.First, unlisted.Credential = 1, c.Keys.Credential(3, identity.Archiver)
			}},
			{"steps before it are missing", func(h *wire.ArchiveHead, _ *Archiver) { h.End, h.Last, h.Base, h.Indexes = 0, nil, nil, nil }},
			{"changed", func(h *wire.ArchiveHead, _ *Archiver) { h.Fringe[0][0]++ }},
			{"changed", func(h *wire.ArchiveHead, _ *Archiver) { h.End, h.Indexes = 3, nil }},
			{"changed", func(_ *wire.ArchiveHead, a *Archiver) { a.Credential = c.Keys.Credential(0, identity.Reader) }},
			{"not signed by this cluster's brokers", func(h *wire.ArchiveHead, _ *Archiver) { h.Attested.Attested.Answer.Time++ }},
		} {
			b, a := sound.clone(), c.archiver(nil, 0)
			t := c.open(b)
			lie.edit(t.head, a)
			_, err := a.putSigned(c.Context(), t.folder, headObject, domainHead, t.head)
			must(c, err)
			wantError(c, c.verify(b), lie.fault)
		}
		_, faults := Verify(c.Context(), sound, c.chain(), Check{Through: c.seal(3).Time + 1})
		wantError(c, errors.Join(faults...), "reaches only")
		_, err := Open(c.Context(), sound, identity.NewChain(identitytest.New(4, 2).Cheap().Cluster), topic)
		wantError(c, err, "another cluster's")
	})
}

func TestAHeadUnderFormerKeysIsOutOfDate(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		b := c.archive(newMemory())
		opening := identitytest.Opening(c.Keys.Cluster, 1, c.seal(0).Height, c.seal(0).Height)
		for m := wire.MemberID(1); m <= 2; m++ { // of the three that signed
			opening.Members[m].BrokerKey = c.Keys.Member(10 + m).BrokerKey
			chain, err := c.chain().Follow(identitytest.Certify(c.Keys.Cluster, opening, c.Keys.Notaries()...))
			must(c, err)
			if _, err := Open(c.Context(), b, chain, topic); errors.Is(err, ErrOutOfDate) != (m == 2) {
				c.Errorf("with %d keys replaced: %v", m, err)
			}
		}
	})
}

func TestAMemberThatWasListedLaterCannotSignAwayAnothersFirstSteps(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(4)
		b := newMemory()
		c.trimmed, c.secondListed = 2, c.seal(1).Height
		must(c, c.archiver(b, 1).Run(c.Context()))
		wantError(c, c.verify(b), "was listed later")
		_, faults := Verify(c.Context(), b, c.chain(), Check{Owner: c.Keys.Cluster.Member(1).GetName()})
		must(c, errors.Join(faults...))
	})
}
