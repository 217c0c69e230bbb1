package health

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var (
	seven = identitytest.New(7, 1).Cluster
	noon  = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
)

type answers []*wire.BrokerStatus

func healthyAnswers() answers {
	all := make(answers, seven.Roster().Size())
	for id := range all {
		all[id] = &wire.BrokerStatus{
			State: wire.BrokerStatus_VOTING, Clock: noon.UnixNano(), ExecutedTime: noon.Add(-time.Second).UnixNano(),
			CertificateExpires: noon.AddDate(1, 0, 0).UnixNano(),
		}
		for peer := range seven.Roster().Size() {
			all[id].Links = append(all[id].Links, &wire.BrokerLink{Broker: uint32(peer), Voting: true})
		}
	}
	return all
}

func (all answers) judged() *Report { return Judge(seven, all, make([]bool, len(all)), noon) }

// problemsOf lists the kinds of the cluster's problems, and of those of the first brokers.
func problemsOf(s *Report, brokers int) (kinds []string) {
	for _, p := range s.Problems {
		id := slices.IndexFunc(s.Brokers, func(b Broker) bool { return b.Member == p.Member })
		if id < 0 {
			kinds = append(kinds, p.Kind)
		} else if id < brokers {
			kinds = append(kinds, fmt.Sprint(p.Kind, " ", id))
		}
	}
	return kinds
}

// troubles are what honest brokers, 0 to 4, say when something is wrong.
var troubles = []struct {
	name    string
	cause   func(answers)
	want    []string
	unsound int
}{
	{"nothing", func(answers) {}, nil, 0},
	{"down", func(a answers) { a[1] = &wire.BrokerStatus{} }, []string{"down 1"}, 1},
	{"recovering", func(a answers) { a[1].State = wire.BrokerStatus_RECOVERING }, []string{"unready 1"}, 1},
	{"behind", func(a answers) { a[1].ExecutedTime -= int64(time.Minute) }, []string{"behind 1"}, 1},
	{"a wrong clock alone", func(a answers) { a[1].Clock, a[1].ClockAhead = a[1].Clock+int64(time.Hour), int64(time.Hour) }, []string{"clock 1"}, 0},
	{"every clock wrong", func(a answers) {
		for _, b := range a {
			b.Clock, b.ClockAhead, b.ExecutedTime = b.Clock+int64(time.Hour), int64(time.Hour), b.ExecutedTime+int64(time.Hour)
		}
	}, []string{"clock"}, 0},
	{"block time ahead", func(a answers) {
		for _, b := range a {
			b.ExecutedTime += int64(time.Hour)
		}
	}, []string{"clock"}, 0},
	{"cut off", func(a answers) { a[1].Links, a[1].ExecutedTime = nil, 1 }, []string{"behind 1"}, 1},
	{"full", func(a answers) { a[1].DiskLow = true }, []string{"disk 1"}, 1},
	{"filling", func(a answers) { a[1].DiskFullIn = int64(time.Hour) }, []string{"disk 1"}, 0},
	{"hung", func(a answers) { a[1].Problems = wire.Problem_HUNG.Listed("a sync") }, []string{"hung 1"}, 1},
	{"hung in a start", func(a answers) {
		a[1].State, a[1].Problems = wire.BrokerStatus_RECOVERING, append(wire.Problem_HUNG.Listed("a read"), wire.Problem_UNREADY.Listed("catching up")...)
	}, []string{"hung 1"}, 1},
	{"a paused copy", func(a answers) { a[1].Problems = wire.Problem_DISK.Listed("no room") }, []string{"disk 1"}, 0},
	{"a problem of a later release", func(a answers) { a[1].Problems = wire.Problem_Kind(99).Listed("new") }, []string{"unready 1"}, 0},
	{"its only store hung", func(a answers) {
		a[1].Stores = []*wire.StoreCondition{{State: wire.StoreCondition_SERVING, Problems: wire.Problem_HUNG.Listed("a removal")}}
	}, []string{"no_store 1", "store 1"}, 1},
	{"a gap", func(a answers) { a[1].MissingBlocks = 9 }, []string{"history 1"}, 0},
	{"a store down", func(a answers) { a.withStores(serving, away) }, []string{"store 1"}, 0},
	{"a store full", func(a answers) { a.withStores(serving, full) }, []string{"store 1"}, 0},
	{"every listed store down", func(a answers) { a.withStores(away, unlisted) }, []string{"no_store 1", "store 1"}, 1},
	{"a store not yet listed", func(a answers) { a.withStores(unlisted) }, nil, 0},
	{"expiring", func(a answers) { a[1].CertificateExpires = noon.AddDate(0, 0, 29).UnixNano() }, []string{"certificate 1"}, 0},
	{"a stopped group", func(a answers) {
		for _, status := range a[:3] {
			status.HeldBy = []string{"settlement"}
		}
	}, []string{"retention"}, 0},
}

func TestStatusNamesEachTroubleAndCountsSpareFaults(t *testing.T) {
	for _, trouble := range troubles {
		all := healthyAnswers()
		trouble.cause(all)
		if s := all.judged(); !slices.Equal(problemsOf(s, 7), trouble.want) || s.Spare != 2-trouble.unsound {
			t.Errorf("%s: %d spare, and %v", trouble.name, s.Spare, s.Problems)
		}
	}
}

func TestLiarsNeitherHideNorInventTroubleOfHonestBrokers(t *testing.T) {
	number := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{0, math.MinInt64, math.MaxInt64, noon.UnixNano()}))
	link := rapid.Custom(func(t *rapid.T) *wire.BrokerLink { return &wire.BrokerLink{Broker: rapid.Uint32Max(9).Draw(t, "peer")} })
	rapid.Check(t, func(t *rapid.T) {
		trouble, all := troubles[rapid.IntRange(0, len(troubles)-1).Draw(t, "trouble")], healthyAnswers()
		trouble.cause(all)
		for _, liar := range []int{5, 6} {
			all[liar] = &wire.BrokerStatus{
				State: wire.BrokerStatus_State(rapid.Int32Range(0, 3).Draw(t, "state")), Leader: rapid.Uint32().Draw(t, "leader"),
				Clock: number.Draw(t, "clock"), ClockAhead: number.Draw(t, "ahead"), ExecutedTime: number.Draw(t, "executed"),
				CertificateExpires: number.Draw(t, "expires"), Links: rapid.SliceOf(link).Draw(t, "links"),
				Unreached: rapid.SliceOf(rapid.Uint32()).Draw(t, "unreached"),
				Problems:  wire.Problem_Kind(rapid.Int32Range(-1, 9).Draw(t, "kind")).Listed(rapid.String().Draw(t, "problem")),
				HeldBy:    rapid.SliceOf(rapid.SampledFrom([]string{"settlement", "audit"})).Draw(t, "held by"),
			}
		}
		s := all.judged()
		// Liars that say they are down do cost a quorum, if an honest broker is down too.
		got := slices.DeleteFunc(problemsOf(s, 5), func(kind string) bool { return kind == "quorum" && trouble.unsound > 0 })
		if !slices.Equal(got, trouble.want) {
			t.Fatalf("%s: got %v", trouble.name, s.Problems)
		}
	})
}

func TestABrokerThatAnswersClientsButNoPeerIsNotCountedOn(t *testing.T) {
	all := healthyAnswers()
	for _, honest := range all[:5] {
		honest.Links = honest.Links[:6]
	}
	if s := all.judged(); !slices.Equal(problemsOf(s, 7), []string{"unheard 6"}) || s.Spare != 1 {
		t.Errorf("%d spare, and %v", s.Spare, s.Problems)
	}
}

// without returns healthy answers, but for links that the first of each pair says that it lacks.
func without(links ...[2]int) answers {
	all := healthyAnswers()
	for _, l := range links {
		all[l[0]].Links = slices.DeleteFunc(all[l[0]].Links, func(link *wire.BrokerLink) bool { return int(link.Broker) == l[1] })
	}
	return all
}

func TestABrokerThatReachesTooFewPeersIsNoSpare(t *testing.T) {
	all := without([2]int{4, 0}, [2]int{4, 1}, [2]int{4, 2}, [2]int{4, 3}, [2]int{0, 4}, [2]int{1, 4}, [2]int{2, 4}, [2]int{3, 4})
	s := all.judged()
	if s.Spare != 1 || !slices.Contains(problemsOf(s, 7), "link 4") || s.SafeToStop(5, 0) != nil || s.SafeToStop(5, 1) == nil || s.SafeToStop(4, 1) != nil {
		t.Errorf("%d spare, and %v", s.Spare, s.Problems)
	}
	all[5] = &wire.BrokerStatus{}
	if s := all.judged(); s.Spare != 0 || s.SafeToStop(6, 0) == nil || s.SafeToStop(4, 0) != nil {
		t.Errorf("with one stopped: %d spare, and %v", s.Spare, s.Problems)
	}
}

func TestABrokerWhoseVotesAreLateIsNoSpare(t *testing.T) {
	all := healthyAnswers()
	for _, a := range all {
		a.Links[3].Late = true
	}
	if s := all.judged(); !slices.Equal(problemsOf(s, 7), []string{"unheard 3"}) || s.Spare != 1 {
		t.Errorf("%d spare, and %v", s.Spare, s.Problems)
	}
}

func TestSpareFaultsCountTheMostBrokersThatAllHearEachOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cuts := rapid.SliceOf(rapid.Custom(func(t *rapid.T) [2]int {
			return [2]int(rapid.SliceOfNDistinct(rapid.IntRange(0, 6), 2, 2, rapid.ID).Draw(t, "ends"))
		})).Draw(t, "cuts")
		s, most := without(cuts...).judged(), 0
		for set := range uint(1 << 7) {
			has := func(id int) bool { return set>>id&1 == 1 }
			if !slices.ContainsFunc(cuts, func(c [2]int) bool { return has(c[0]) && has(c[1]) }) &&
				!slices.ContainsFunc(s.Brokers, func(b Broker) bool { return has(b.ID) && !b.Sound }) {
				most = max(most, bits.OnesCount(set))
			}
		}
		if s.Spare != most-s.Quorum {
			t.Fatalf("%d spare, with %d that hear each other", s.Spare, most)
		}
	})
}

func TestALostQuorumComesFirstEvenIfLiarsClaimToVote(t *testing.T) {
	for down, want := range map[int]string{1: "only 0 brokers are sound", 3: "only 4 brokers say that they vote"} {
		all := healthyAnswers()
		for id := range all {
			if all[id].ExecutedTime = 1; id < down {
				all[id] = &wire.BrokerStatus{}
			}
		}
		if first := all.judged().Problems[0]; first.Kind != ProblemQuorum || !strings.HasPrefix(first.Text, want) {
			t.Errorf("with %d down: %v", down, first)
		}
	}
}

func TestAProvenLiarIsOneOfTheFaults(t *testing.T) {
	if s := Judge(seven, healthyAnswers(), []bool{2: true, 6: false}, noon); !slices.Equal(problemsOf(s, 7), []string{"lied 2"}) || s.Spare != 1 {
		t.Errorf("%d spare, and %v", s.Spare, s.Problems)
	}
}

func TestSafeToStopNeedsAQuorumAndWholeHistoryFromTheOthers(t *testing.T) {
	all := healthyAnswers()
	want := func(safe bool, broker, spare int) {
		t.Helper()
		if err := all.judged().SafeToStop(broker, spare); (err == nil) != safe {
			t.Errorf("stopping %d with %d spare: %v", broker, spare, err)
		}
	}
	want(true, 0, 1)
	want(false, 0, 2)
	all[6].DiskLow = true
	want(true, 0, 0)
	want(false, 0, 1)
	for _, filling := range all[1:4] {
		filling.MissingBlocks = 1
	}
	want(false, 0, 0)
	want(true, 1, 0)
	all[1] = &wire.BrokerStatus{}
	want(false, 2, 0)
	want(true, 1, 0)
}

// The client's cluster file is from after a vote that a recovery gave up.
func TestTheRulesAreThoseThatBrokersFollow(t *testing.T) {
	all := healthyAnswers()
	for _, a := range all {
		a.Rules, a.NewestRules = 3, uint32(seven.Rules())
	}
	if s := all.judged(); s.Rules != 3 || s.rulesAdvice() == "" {
		t.Errorf("the rules are %d, and the advice is %q", s.Rules, s.rulesAdvice())
	}
}

func TestStatusSaysWhenWrongClocksCanKeepAppendsWaiting(t *testing.T) {
	all := healthyAnswers()
	for _, b := range all[2:4] {
		b.Clock, b.ClockAhead = b.Clock-int64(time.Minute), -int64(time.Minute)
	}
	for i, want := range [][]string{
		{"clock 2", "clock 3", "down 0"},
		{"clock", "clock 2", "clock 3", "down 0", "down 1"},
	} {
		all[i] = &wire.BrokerStatus{}
		if got := slices.Sorted(slices.Values(problemsOf(all.judged(), 7))); !slices.Equal(got, want) {
			t.Errorf("with %d down, the problems are %v", i+1, got)
		}
	}
}
