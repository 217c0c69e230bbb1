package appender

import "github.com/tallyway/tallylog/internal/sdk/blocking"

// BlockTime returns that of the block which proved the batch's offsets, or 0 if they were found in the log. Wait must have succeeded.
func (r Receipt) BlockTime() int64 {
	if r.rest == nil {
		return 0
	}
	return blocking.TimeOf(*r.rest)
}
