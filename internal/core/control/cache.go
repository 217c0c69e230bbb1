package control

import (
	"bytes"
	"sync"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	generationBytes = 4 << 20
	entryOverhead   = 512
)

// Cache remembers recent reports and requests, so that a broker checks each signature
// once and not again in a block. It is safe for concurrent use. Its zero value is ready.
type Cache struct {
	reports  recent[Report]
	requests recent[identity.Request]
}

// Opener opens reports, requests and blocks through a Cache, which may be nil.
type Opener struct {
	Cache *Cache
	// Checks counts the signatures that were not remembered, good or bad, for their sender to pay.
	Checks int
}

// Report is like OpenReport.
func (o *Opener) Report(c *identity.Cluster, signed *wire.Signed) (*Report, error) {
	k := o.Cache
	if k != nil {
		r := k.reports.get(signed.GetSignature())
		if r != nil && r.Signed.GetBroker() == signed.GetBroker() && bytes.Equal(r.Signed.GetBody(), signed.GetBody()) && r.Current(c) {
			return r, nil
		}
	}
	o.Checks++
	r, err := OpenReport(c, signed)
	if err == nil && k != nil {
		k.AddReport(r)
	}
	return r, err
}

// AddReport remembers a report that was checked or made elsewhere.
func (k *Cache) AddReport(r *Report) {
	k.reports.put(r.Signed.GetSignature(), r, 2*len(r.Signed.GetBody()))
}

// Request is like Cluster.OpenRequest.
func (o *Opener) Request(c *identity.Cluster, signed *wire.SignedRequest) (*identity.Request, error) {
	k := o.Cache
	if k != nil {
		if r := k.requests.get(signed.GetSignature()); r != nil && sameRequest(r.Signed, signed) && authentic(c, r) {
			return r, nil
		}
	}
	o.Checks += 2 // with its certificate's
	r, err := c.OpenRequest(signed)
	if err != nil {
		return nil, err
	}
	o.Checks += min(len(r.Body.GetGroup().GetCommit().GetVouchers()), c.MaxVouchers())
	if k != nil {
		k.AddRequest(r)
	}
	return r, nil
}

// AddRequest remembers a request that was checked or made elsewhere.
func (k *Cache) AddRequest(r *identity.Request) {
	k.requests.put(r.Signed.GetSignature(), r, footprint(r))
}

func sameRequest(a, b *wire.SignedRequest) bool {
	return a.GetMember() == b.GetMember() && bytes.Equal(a.GetBody(), b.GetBody()) && bytes.Equal(a.GetCertificate(), b.GetCertificate())
}

// recent maps signatures to values in two generations. When the young one is full,
// the old one is dropped.
type recent[T any] struct {
	mu         sync.Mutex
	young, old map[string]*T
	bytes      int
}

func (r *recent[T]) get(signature []byte) *T {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v := r.young[string(signature)]; v != nil {
		return v
	}
	return r.old[string(signature)]
}

func (r *recent[T]) put(signature []byte, v *T, size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.young == nil || r.bytes > generationBytes {
		r.young, r.old, r.bytes = map[string]*T{}, r.young, 0
	}
	r.young[string(signature)] = v
	r.bytes += size + entryOverhead
}
