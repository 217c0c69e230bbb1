package audit

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const stolenName = "stolen"

// castThieves adds a producer and a worker that share a certificate of an honest member.
func (r *run) castThieves() error {
	m := r.honest[0].Member
	folder := clusterDir(r.Dir).Member(m)
	for _, role := range []role{producer, worker} {
		thief := *r.nodes[role][0]
		thief.Index, thief.Member, thief.Profile = len(r.nodes[role]), m, filepath.Join(folder, stolenName+".toml")
		r.nodes[role] = append(r.nodes[role], &thief)
	}
	return r.tallylog("cert", "issue", stolenName, "--dir", folder, "--roles", "producer,worker")
}

// revoke ends the thieves' key once they have used it, and then gives them a renewed certificate. They never stop trying.
func (r *run) revoke(ctx context.Context) error {
	thief := r.nodes[producer][producers]
	folder := clusterDir(r.Dir).Member(thief.Member)
	certificate := filepath.Join(folder, stolenName+".crt")
	if err := await(ctx, "the stolen key to be used", func(ctx context.Context) bool {
		list, _ := r.client.Producers(ctx, devnet.MemberName(thief.Member))
		return slices.ContainsFunc(list, func(p tallylog.ProducerInfo) bool { return p.Name == thief.name() && len(p.Cursor) > 0 })
	}); err != nil {
		return err
	}
	if err := await(ctx, "the key to be revoked", func(context.Context) bool {
		return r.tallylog("cert", "revoke", certificate, "--profile", clusterDir(r.Dir).MemberProfile(thief.Member)) == nil
	}); err != nil {
		return err
	}
	r.note(Entry{Kind: Revoked})
	return r.tallylog("cert", "renew", certificate, "--dir", folder)
}

func byThief(e Entry) bool {
	return strings.HasPrefix(e.Who, fmt.Sprint(producer, "-", producers, ".")) || strings.HasPrefix(e.Who, fmt.Sprint(worker, "-", workers, "."))
}

// revokedIsShutOut: once a revocation is acknowledged, nothing that is begun under the key is opened, appended or committed.
func (j *judge) revokedIsShutOut() {
	for _, revocation := range j.of[Revoked] {
		for _, e := range slices.Concat(j.of[Opened], j.of[Sent], j.of[Handled]) {
			switch {
			case !byThief(e):
			case e.Kind == Opened:
				j.require(e.Began < revocation.At, "%s opened a session with a revoked key", e.Who)
			case e.Kind == Sent:
				j.require(e.At < revocation.At || !j.anyStored(e), "send %d of %s was made with a revoked key, and is stored", e.Number, e.Session)
			default:
				j.require(e.Began < revocation.At || !slices.ContainsFunc(j.history.Ledger, func(c tallylog.LedgerEntry) bool {
					return tenure{c.Lane, c.Epoch} == tenureOf(e.Fence) && c.To > e.Fence.Offset
				}), "%s committed %+v with a revoked key", e.Who, e.Fence)
			}
		}
	}
}
