package tallylog

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/private"
)

// Every failed send or request matches exactly one of these two, by errors.Is.
var (
	// ErrRefused means that nothing changed, and nothing will.
	ErrRefused = client.ErrRefused
	// ErrUnknown means that it may have taken effect, or may yet.
	ErrUnknown = client.ErrUnknown
)

// An error may also match one of these, which name its cause.
var (
	// ErrFenced means that a newer producer or owner has taken over.
	ErrFenced = client.ErrFenced
	// ErrTrimmed means that retention has removed the events asked for.
	ErrTrimmed = client.ErrTrimmed
	// ErrHistoryLost means that a recovery gave up blocks that this reader, worker or producer had seen.
	// Other events may now have the offsets of its last ones.
	ErrHistoryLost = client.ErrHistoryLost
	// ErrAwaitsReopening means that a recovery may have lost votes, and members have yet to approve [Reopen]. Try again later.
	ErrAwaitsReopening = client.ErrAwaitsReopening
	// ErrNotFound means that there is no such topic, group, lane or session.
	ErrNotFound = client.ErrNotFound
	// ErrDenied means that the certificate's roles or an access list forbid it.
	ErrDenied = client.ErrDenied
	// ErrLimit means that it would pass a size, a count or a rate.
	ErrLimit = client.ErrLimit
	// ErrInvalid means that the arguments are wrong.
	ErrInvalid = client.ErrInvalid
	// ErrConflict means that something else was done in its place.
	ErrConflict = client.ErrConflict
	// ErrOutdated means that the cluster follows later rules than this package has.
	ErrOutdated = identity.ErrOutdated
	// ErrNoReadingKey means that a reader of a private topic has no reading key in the
	// configuration, or that this client's key file lacks its member's.
	ErrNoReadingKey = private.ErrNoReadingKey
	// ErrUnreadable is what every [Record.Err] matches.
	ErrUnreadable = private.ErrUnreadable
	// ErrLost is the [Record.Err] of an event that no broker has any more, and that the members have voted lost.
	ErrLost = fmt.Errorf("%w: it is lost, as the members have voted", ErrUnreadable)
	// ErrClosed means that Close was called.
	ErrClosed = client.ErrClosed
)

func invalid(err error) error { return fmt.Errorf("%w: %w: %w", ErrRefused, ErrInvalid, err) }

// badFile is ErrInvalid in the words of its cause, which names the file: the profile, or one that it refers to.
type badFile struct{ error }

func (e badFile) Unwrap() []error { return []error{ErrInvalid, e.error} }
