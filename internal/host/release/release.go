// Package release says which build this is.
package release

import (
	"runtime/debug"
	"sync"
)

// Version returns the tag or commit that was built.
var Version = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "unknown"
})
