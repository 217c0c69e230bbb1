package transport

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The rules in this file hold for every Network, real or simulated.
const (
	// ConnectTimeout is how long Dial waits for a machine that does not answer.
	ConnectTimeout = time.Second
	// HandshakeTimeout is how long either end then waits for the other process.
	HandshakeTimeout = 5 * time.Second
	// LongestTurnWait is how long a server keeps a caller waiting for a processor, before it says that it is busy.
	// So it spends nothing on one that will give up.
	LongestTurnWait = 3 * time.Second
	// DeadAfter is how long a peer may take none of the bytes that wait for it, or
	// its machine may be out of reach, before the connection is closed.
	DeadAfter = 3 * time.Second
	// DefaultConns is room for as many workers or producers as a member may have.
	DefaultConns = 8192
)

// Reasons why a connection was closed or never opened.
var (
	ErrClosed    = errors.New("connection closed by this end")
	ErrTooLarge  = errors.New("frame is over the channel's limit")
	ErrQueueFull = errors.New("peer reads too slowly")
	ErrBusy      = errors.New("the server is busy with other callers' handshakes")
	ErrDenied    = errors.New("not admitted")
	// ErrUnwelcome is the ErrDenied of a caller whose own certificate was refused.
	ErrUnwelcome = fmt.Errorf("%w with this certificate", ErrDenied)
)

// Refusal is a server's verdict against a caller. It matches ErrDenied, and ErrUnwelcome
// if the caller's certificate is to blame.
type Refusal struct {
	Reason    string // in the server's own words
	Unwelcome bool
}

func (r Refusal) Error() string { return fmt.Sprintf("%v: the server says %q", r.Unwrap(), r.Reason) }

func (r Refusal) Unwrap() error {
	if r.Unwelcome {
		return ErrUnwelcome
	}
	return ErrDenied
}

// CheckFrame returns ErrTooLarge for a frame past the limits.
func (l Limits) CheckFrame(head, body int) error {
	if head < 0 || head > l.Head || body < 0 || body > l.Body {
		return fmt.Errorf("%w: head %d of %d, body %d of %d", ErrTooLarge, head, l.Head, body, l.Body)
	}
	return nil
}

// ReadBudget bounds the frames that were read and are not yet handled, of one dialled
// connection or of one Account.
func (l Limits) ReadBudget() int { return max(32<<20, 4*(l.Head+l.Body)) }

// ReadCost is what a frame takes of ReadBudget, so that fewer than 256 wait for the loop.
func (l Limits) ReadCost(frameSize int) int { return frameSize + l.ReadBudget()/256 }

// ParticipantsBudget is ReadBudget for a participant's Account. It has room for the largest frame.
func (l Limits) ParticipantsBudget() int { return l.ReadCost(l.Head + l.Body) }

// Account names the callers on a channel that share its limits. A member's admins have their
// own, so that the thief of another of its keys cannot keep out a revocation.
type Account struct {
	Member wire.MemberID
	Admins bool
}

// AccountOf returns the account of a caller.
func (ch Channel) AccountOf(peer identity.Peer) Account {
	return Account{peer.Member, (peer.Roles & ch.Callers).Has(identity.Admin)}
}

// CheckConns returns an error if an account with so many connections may have no more.
func (ch Channel) CheckConns(open int) error {
	if limit := cmp.Or(ch.Conns, DefaultConns); open >= limit {
		return fmt.Errorf("a member may have %d connections to %s", limit, ch.Name)
	}
	return nil
}

// CheckRules returns an error if the channel's callers bring work that the rules in force do not take.
// A broker that is behind turns no worker away, since it may have yet to learn of an upgrade.
func (ch Channel) CheckRules(trust *identity.Trust) error {
	if ch.Appends || ch.Joins && !trust.Behind.Load() {
		return trust.TakesWork()
	}
	return nil
}

// Admit returns ErrDenied unless peer is in good standing and has one of the roles.
func Admit(c *identity.Cluster, peer identity.Peer, roles identity.Roles, now time.Time) error {
	if !peer.Roles.Has(roles) {
		return fmt.Errorf("%w: it has the roles %v, and needs one of %v", ErrDenied, peer.Roles, roles)
	}
	if err := c.Admits(peer, now.UnixNano()); err != nil {
		return fmt.Errorf("%w: %w", ErrDenied, err)
	}
	// Who may connect is not replicated, so these need not wait for a vote on the rules.
	if c.Replaced(peer) {
		return fmt.Errorf("%w: certificate %s is not for the present broker key of its member", ErrDenied, peer.Name)
	}
	if c.KeyRevoked(peer) {
		return fmt.Errorf("%w: the key of certificate %s is revoked", ErrDenied, peer.Name)
	}
	return nil
}

// BodySize is the length of a body given in parts.
func BodySize(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}
