package group

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// crashLoop has one more worker of each member die every two seconds.
func (c *crowd) crashLoop(d time.Duration, members ...wire.MemberID) {
	for range d / (2 * time.Second) {
		var doomed []*actor
		for _, member := range members {
			doomed = append(doomed, c.add(member, idle))
		}
		c.run(2 * time.Second)
		for _, a := range doomed {
			c.expire(a.client)
		}
	}
}

func TestPenaltiesForCrashLoopsNeitherConcentrateLanesNorLast(t *testing.T) {
	t.Parallel()
	c := newCrowd(newFixture(t, 256), 70, 7)
	c.run(time.Duration(shortSession))
	c.crashLoop(time.Minute, 0, 1, 2, 3, 4, 5)
	if c.step(); len(c.describe().Penalties) != 6 || c.timely() < 0.9 {
		t.Errorf("%.2f of lanes are on time, with penalties %v", c.timely(), c.describe().Penalties)
	}
	c.replace(slices.Clone(c.actors))
	if c.run(time.Second); c.held(6) > 256/4 {
		t.Errorf("after a deploy, the one member of seven with no crash holds %d of 256 lanes", c.held(6))
	}
	if c.run(time.Minute); len(c.describe().Penalties) > 0 || c.held(6) > 40 {
		t.Errorf("a minute later it holds %d, with penalties %v", c.held(6), c.describe().Penalties)
	}
}

func TestOneMemberGetsUnderHalfThoughAllOthersAreHeldBackToNothing(t *testing.T) {
	c := newCrowd(newFixture(t, 256), 70, 7)
	for member := range 6 {
		*c.groups.groups[0].Standings[member] = wire.GroupStanding{HeldSince: c.env.Elapsed, HeldUntil: c.env.Elapsed + int64(time.Minute)}
	}
	c.replace(slices.Clone(c.actors))
	if c.run(time.Second); c.held(6) > 256/2 || c.held(0, 1, 2, 3, 4, 5, 6) != 256 {
		t.Errorf("it holds %d of the %d lanes that have an owner", c.held(6), c.held(0, 1, 2, 3, 4, 5, 6))
	}
}

func TestAMemberThatIsCutOffIsNotPenalised(t *testing.T) {
	for _, since := range []time.Duration{0, time.Duration(shortSession)} {
		c := newCrowd(newFixture(t, 128), 70, 7)
		c.run(since)
		lost := c.of(0)
		for _, a := range lost {
			a.habit = idle
		}
		c.run(time.Duration(c.config().SessionTimeout))
		for _, a := range lost {
			c.expire(a.client)
			c.add(0, honest)
			c.step()
		}
		if c.run(time.Second); len(c.describe().Penalties) > 0 || c.held(0) < 10 {
			t.Errorf("cut off %v after its workers joined, it is back with %d lanes and penalties %v", since, c.held(0), c.describe().Penalties)
		}
	}
}

// Member 6 floods the lanes of one honest worker after another, and keeps up with any that it gets.
func TestFloodingLanesDoesNotWinThem(t *testing.T) {
	t.Parallel()
	c := newCrowd(newFixture(t, 64), 24, 6)
	c.setHabit(atMost(6 * usualRate))
	for range 4 {
		c.add(6, honest)
	}
	c.run(time.Duration(shortSession))
	before := c.held(6)
	for _, victim := range c.of(0) {
		for _, grant := range c.grants(victim.client) {
			c.rates[grant.Lane] = 20 * usualRate
		}
		c.run(50 * time.Second)
		if penalties := c.describe().Penalties; c.held(6) > before+4 || slices.ContainsFunc(penalties, func(p *wire.GroupPenaltyInfo) bool { return p.Wait > 2*c.config().StallAge }) {
			t.Fatalf("it went from %d lanes to %d, with penalties %v", before, c.held(6), penalties)
		}
	}
}

func TestAnOwnerCannotKeepALaneLateForEverByFloodingIt(t *testing.T) {
	c := newCrowd(newFixture(t, 16), 7, 6)
	owner := c.add(6, atMost(4*usualRate))
	c.run(time.Second)
	c.rates[c.grants(owner.client)[0].Lane] = 20 * usualRate
	if c.run(2 * time.Minute); c.timely() < 1 {
		t.Errorf("%.2f of lanes are on time", c.timely())
	}
}

func TestOneOfTwoMembersCannotStallHalfTheLanes(t *testing.T) {
	for name, h := range map[string]habit{"idle": idle, "dripping": drips} {
		c := newCrowd(newFixture(t, 64), 4, 1)
		for range 4 {
			c.add(6, h)
		}
		if c.run(30 * time.Second); c.timely() < 0.95 {
			t.Errorf("%s: %.2f of lanes are on time", name, c.timely())
		}
	}
}

// There are more workers than lanes, so the two members' old workers can wait in line. Each wave
// dies before its stall age is up, and leaves its lanes to the other member's next.
func TestTwoMembersCannotPassLateLanesToAndFro(t *testing.T) {
	t.Parallel()
	const wave, waves = 16, 10
	c := newCrowd(newFixture(t, 64), 64-wave, 5)
	for i := range wave * waves {
		c.add(wire.MemberID(5+i/wave%2), honest)
		c.step()
	}
	c.run(time.Duration(shortSession))
	for _, a := range c.of(5, 6) {
		a.habit = idle
	}
	for range waves - 3 {
		c.run(4 * time.Second)
		for _, a := range c.of(5, 6) {
			if len(c.grants(a.client)) > 0 {
				c.expire(a.client)
			}
		}
	}
	if c.run(time.Second); c.timely() < 0.95 {
		t.Errorf("after 29 s, %.2f of lanes are on time", c.timely())
	}
}
