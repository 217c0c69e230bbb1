package blocking

import (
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
