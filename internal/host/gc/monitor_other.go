//go:build !linux

package gc

import "context"

// CalmMonitor does nothing on other systems.
func CalmMonitor(context.Context) {}
