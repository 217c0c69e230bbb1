package datadir

import "testing"

func TestALoanIsOwedOnlyWhileTheReserveLacksIt(t *testing.T) {
	const total, reserved, extract = 16 << 20, 4 << 20, 3 << 19
	var l loan
	var due int64
	r := newReserve(nil, true)
	takes := func(free int64) bool {
		r.seen.Store(&space{free: free, total: total})
		return l.take(extract, r, total-reserved, due)
	}
	if !takes(reserved) {
		t.Fatal("a whole reserve lends nothing")
	}
	if takes(reserved - extract) {
		t.Error("the reserve lends over half of itself")
	}
	if !takes(reserved) {
		t.Error("the first extract has expired, and its loan is still owed")
	}
	if due = total; !takes(reserved - extract) {
		t.Error("no more is lent, though segments wait only for that extract")
	}
	if takes(reserved - 2*extract + extract/2) {
		t.Error("nothing stays for checkpoints")
	}
}
