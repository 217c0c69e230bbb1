// Package trial switches between designs that are being measured, by the words of TRIAL. It is not for release.
package trial

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
)

func on(name string) bool { return slices.Contains(strings.Split(os.Getenv("TRIAL"), "+"), name) }

// See journal/decisions/short-of-processors.md.
var NoRation, Owed, Late, Yield, NoCalm = on("noration"), on("owed"), on("late"), on("yield"), on("nocalm")

// Queued is how long frames have lately waited for this process's workers, as of QueuedAt.
var Queued, QueuedAt atomic.Int64

// Floor lowers the least grant to 8 KiB, and Deep lets a ration fall to an eighth of the commits.
var Floor, Deep = on("floor"), on("deep")
