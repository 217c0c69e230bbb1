package batch

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// MaxCommitBytes bounds the commit in a trailer, as a request is bounded.
	MaxCommitBytes = 512 << 10
	// So many bytes of a commit take as long to execute as a signature takes to check.
	commitBytesPerCheck = 1 << 10
)

// openedCommit is a batch's commit as one configuration judged it.
type openedCommit struct {
	under   *identity.Cluster
	request *identity.Request // nil unless it is authentic
}

// HasCommit reports whether the batch claims to be a worker's results.
func (b *Batch) HasCommit() bool { return b.Trailer != nil && len(b.Trailer.Commit) > 0 }

// CommitOpened reports whether OpenCommits has left OpenCommit no signature to check.
func (b *Batch) CommitOpened(c *identity.Cluster) bool {
	return b.commit != nil && b.commit.under.OpensAs(c)
}

// OpenCommit returns the request in the batch's trailer, or nil unless that is authentic.
func (b *Batch) OpenCommit(c *identity.Cluster) *identity.Request {
	if b.CommitOpened(c) {
		return b.commit.request
	}
	if !b.HasCommit() {
		return nil
	}
	signed := &wire.SignedRequest{}
	if len(b.Trailer.Commit) > MaxCommitBytes || wire.Decode(b.Trailer.Commit, signed) != nil {
		return nil
	}
	request, _ := c.OpenRequest(signed)
	return request
}

// OpenCommits spares execution the checking of signatures. Call it before the bundle is shared.
func (b *Bundle) OpenCommits(c *identity.Cluster) {
	for i := range b.Batches {
		if one := &b.Batches[i]; one.HasCommit() {
			one.commit = &openedCommit{c, one.OpenCommit(c)}
		}
	}
}

// CommitChecks is what the batch's commit costs in signature checks, once OpenCommits has seen it.
func (b *Batch) CommitChecks() int {
	if b.commit == nil {
		return 0
	}
	checks := 2 // a bad one may have had a new certificate
	if r := b.commit.request; r != nil {
		checks = 1 + len(r.Body.GetGroup().GetCommit().GetVouchers())
	}
	return checks + len(b.Trailer.Commit)/commitBytesPerCheck
}
