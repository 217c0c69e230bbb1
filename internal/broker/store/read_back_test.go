package store

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

func (r *rig) manifestAt(from payloads.ID, ref batch.Ref) (at payloads.ID, b *batch.Bundle) {
	r.t.Helper()
	b = wait(r, func(done func(*batch.Bundle)) {
		r.voter.ManifestAt(r.voter.Loop, from, payloads.Name{Ref: ref}, func(id payloads.ID, b *batch.Bundle) {
			at = id
			done(b)
		})
	})
	return at, b
}

func TestAManifestIsFoundWhicheverStoreIsAskedFirst(t *testing.T) {
	r := newRig(t, 3)
	b, holder, dead := r.bundle(0, 100), r.id(r.stores[0]), r.id(r.stores[2])
	if err := r.keep(holder, b); err != nil {
		t.Fatal(err)
	}
	r.stores[2].Kill() // the first call to it is lost, and by the second it is known to be gone
	for _, first := range []payloads.ID{dead, dead, holder, r.id(r.stores[1]), payloads.Own} {
		if at, m := r.manifestAt(first, b.Ref); at != holder || m == nil || m.Ref != b.Ref {
			t.Errorf("asking store %d first gave %+v from store %d", first, m, at)
		}
		if _, m := r.manifestAt(first, batch.Ref{Stream: 9}); m != nil {
			t.Errorf("asking store %d first gave a bundle that none has", first)
		}
	}
}

// A crowded voter is some 36 ms from its stores, and 3,500 bundles come each second.
func TestAVoterReadsBackFromAllItsStoresSideBySide(t *testing.T) {
	const bundles, atOnce = 768, 128
	r := newRig(t, 6)
	refs := make([]batch.Ref, bundles)
	holder := func(i int) payloads.ID { return r.id(r.stores[i%len(r.stores)]) }
	for i := range refs {
		b := r.bundle(uint64(i), 100)
		if err := r.keep(holder(i), b); err != nil {
			t.Fatal(err)
		}
		refs[i] = b.Ref
	}
	for _, s := range r.stores {
		r.Delay(s.Machine, r.voter.Machine, 36*time.Millisecond)
	}
	rate := func(read func(i int, done func(payloads.ID, *batch.Bundle))) float64 {
		began, asked, came := r.voter.Loop.Now(), 0, 0
		var next func()
		next = func() {
			if i := asked; i < bundles {
				asked++
				read(i, func(at payloads.ID, b *batch.Bundle) {
					if came++; at != holder(i) || b == nil || b.Ref != refs[i] {
						t.Fatalf("bundle %d came from store %d as %+v", i, at, b)
					}
					next()
				})
			}
		}
		for range atOnce {
			next()
		}
		r.await("all are read", 10*time.Second, func() bool { return came == bundles })
		return bundles / r.voter.Loop.Now().Sub(began).Seconds()
	}
	ofOne := rate(func(i int, done func(payloads.ID, *batch.Bundle)) {
		r.voter.ManifestAt(r.voter.Loop, holder(i), payloads.Name{Ref: refs[i]}, done)
	})
	ofAll := rate(func(i int, done func(payloads.ID, *batch.Bundle)) {
		r.voter.Manifest(r.voter.Loop, payloads.Name{Ref: refs[i]}, done)
	})
	if t.Logf("%.0f bundles a simulated second, and %.0f when all stores are asked", ofOne, ofAll); ofOne < 3*ofAll {
		t.Error("asking only the holder gains too little")
	}
}
