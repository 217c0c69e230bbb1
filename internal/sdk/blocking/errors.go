package blocking

import (
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/client"
)

// Refused returns nil for no cause.
func Refused(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", client.ErrRefused, cause)
}

// Unasked is for a failed read before a write: whatever became of it, nothing was written.
func Unasked(err error) error {
	if errors.Is(err, client.ErrUnknown) {
		return fmt.Errorf("%w: the cluster did not answer: %s", client.ErrRefused, client.Cause(err))
	}
	return err
}
