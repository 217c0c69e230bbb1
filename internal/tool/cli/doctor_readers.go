package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// examineReaders finds the holders whose certificates have ended, and whose reading keys have not.
// Only the member's folder knows of them.
func (a *app) examineReaders(ctx context.Context, conn *blocking.Conn, dir string) ([]checkup, error) {
	self := conn.Core.Credential.Member
	f, err := a.folderFor(conn, a.profilePath(), dir)
	if err != nil {
		if dir != "" {
			return nil, badInput(err)
		} else if conn.Cluster().PrivateTopicsOf(self) != nil {
			note("To check for expired readers, run this with --dir where the member's folder is.")
		}
		return nil, nil
	}
	expired, err := f.ExpiredReaders(time.Now())
	if err == nil && len(expired) > 0 {
		asking, cancel := context.WithTimeout(ctx, revocationsTimeout)
		defer cancel()
		_, err = conn.Describe(asking)
	}
	c := checkup{Check: "readers", Subject: f.Card.Name, Found: "none in its folder has expired without being revoked"}
	if err != nil {
		c.Found = "cannot tell whether any has expired without being revoked: " + unwritten(err).Error()
		return []checkup{c.passes(false, "try tallylog cert list")}, nil
	}
	var failed []checkup
	for _, p := range expired {
		if p.Member = self; !conn.Cluster().KeyRevoked(p) {
			found := fmt.Sprintf("%s expired at %s, and its reading keys still open later private events from a broker's disk", p.Name, cellText(time.Unix(0, p.NotAfter).UTC()))
			failed = append(failed, checkup{Check: c.Check, Subject: c.Subject, Found: found}.passes(false, "renew it, or run tallylog cert revoke "+f.Path(f.Identity(p.Name).Certificate)))
		}
	}
	if failed == nil {
		return []checkup{c.passes(true, "")}, nil
	}
	return failed, nil
}
