package presence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func debtOf(worker uint64, lanes int) *wire.Debt {
	return &wire.Debt{Worker: worker, Lanes: make([]uint32, lanes), Offsets: make([]uint64, lanes)}
}

func TestDebtsAreStatedOnceAndNoMemberCrowdsOutAnothers(t *testing.T) {
	b := newBroker(t)
	owed := &wire.Debts{Workers: []*wire.Debt{debtOf(99, 1)}}
	for range 3 {
		owed.Workers = append(owed.Workers, debtOf(b.join(b.keys.Credential(1, identity.Worker)), group.MaxDebts/2))
	}
	last := b.join(b.keys.Credential(2, identity.Worker))
	owed.Workers = append(owed.Workers, debtOf(last, 10))
	b.decide(blockPeriod)
	b.presence.Owes(owed)
	if b.decide(2 * time.Second); len(b.debts) != 1 {
		t.Fatalf("%d statements have debts", len(b.debts))
	}
	var workers []uint64
	for _, debt := range b.debts[0].Workers {
		workers = append(workers, debt.Worker)
	}
	if want := []uint64{last, 1}; !slices.Equal(workers, want) {
		t.Errorf("the statement names %v, want %v", workers, want)
	}
}

func TestABrokerSaysOnceThatItsDebtsArePaid(t *testing.T) {
	b := newBroker(t)
	worker := b.join(b.keys.Credential(1, identity.Worker))
	b.decide(time.Second)
	for range 4 {
		b.presence.Owes(&wire.Debts{Workers: []*wire.Debt{debtOf(worker, 1)}})
		b.decide(250 * time.Millisecond)
	}
	if b.clears > 0 {
		t.Fatal("it said so before they were")
	}
	if b.decide(time.Second); b.clears != 1 {
		t.Fatalf("it said so %d times within a second", b.clears)
	}
	if b.decide(5 * time.Second); b.clears != 1 {
		t.Errorf("it said so %d times", b.clears)
	}
}
