package group

import (
	"testing"
	"time"
)

func TestLagCountsTheTimeWithoutAQuorumAndStallsDoNot(t *testing.T) {
	c := newCrowd(newFixture(t, 8), 2, 2)
	c.actors[0].habit = idle
	lane := c.grants(c.actors[0].client)[0].Lane
	c.run(2 * time.Second)
	c.env.Time += int64(time.Minute)
	figures := c.groups.Figures(c.env, c.ends.Start)[0]
	if lag := time.Duration(c.describe().Lanes[lane].Lag); (lag-62*time.Second).Abs() > time.Second || figures.Oldest != lag || figures.Late > 0 {
		t.Errorf("its lag is shown as %v, and the figures are %+v", lag, figures)
	}
	c.env.Time -= int64(time.Hour)
	if lag := time.Duration(c.describe().Lanes[lane].Lag); (lag - 2*time.Second).Abs() > time.Second {
		t.Errorf("after the clocks went back, its lag is shown as %v", lag)
	}
}

func TestOneMembersLagIsNotAnothers(t *testing.T) {
	c := newCrowd(newFixture(t, 8), 2, 2)
	c.actors[0].habit = idle
	c.run(2 * time.Second)
	all := c.groups.Figures(c.env, c.ends.Start)[0]
	slow, quick := all.Members[0], all.Members[1]
	if slow.Oldest != all.Oldest || quick.Oldest >= time.Second || slow.Lag <= quick.Lag || slow.Lag+quick.Lag != all.Lag ||
		slow.Lanes != 4 || quick.Lanes != 4 || slow.Workers+quick.Workers != all.Workers {
		t.Errorf("the figures are %+v", all)
	}
}
