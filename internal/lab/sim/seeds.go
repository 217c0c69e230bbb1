package sim

import (
	"context"
	"iter"
	"regexp"
	"sync"
	"sync/atomic"
)

// Seeds plays count seeds, starting with from, on so many goroutines. If only is not nil, it skips those
// whose plans do not match. It yields their results as they end, and starts no more once ctx has ended.
func Seeds(ctx context.Context, from, count uint64, only *regexp.Regexp, goroutines int) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var taken atomic.Uint64
		var players sync.WaitGroup
		results := make(chan Result)
		for range goroutines {
			players.Go(func() {
				for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
					if seed := from + n - 1; only == nil || only.MatchString(Plan(seed)) {
						results <- Run(seed, nil)
					}
				}
			})
		}
		go func() {
			players.Wait()
			close(results)
		}()
		wanted := true
		for result := range results {
			if wanted = wanted && yield(result); !wanted {
				cancel()
			}
		}
	}
}
