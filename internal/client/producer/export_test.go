package producer

import "time"

// Waited returns how long a sealed batch was in the buffer.
func (b *Batch) Waited() time.Duration { return b.sentAt.Sub(b.added.Since) }
