package archive

import (
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/semaphore"
)

// window is what the calls that inOrder has made ahead may weigh together.
const window = 64

func lightest[T any](T) int64 { return 1 }
func eighth[T any](T) int64   { return window / 8 }

// inOrder yields do's results in the order of its inputs, up to the first error. It works ahead, since a
// bucket answers slowly but takes many requests at once.
func inOrder[A, B any](ctx context.Context, inputs iter.Seq2[A, error], weight func(A) int64, do func(context.Context, A) (B, error)) iter.Seq2[B, error] {
	type call struct {
		sync.WaitGroup
		weight int64
		result B
		err    error
	}
	return func(yield func(B, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		calls, room := make(chan *call, window), semaphore.NewWeighted(window)
		go func() {
			defer close(calls)
			for input, err := range inputs {
				c := &call{}
				if err == nil {
					c.weight = min(weight(input), window)
					err = room.Acquire(ctx, c.weight)
				}
				if err != nil {
					calls <- &call{err: err}
					return
				}
				c.Go(func() { c.result, c.err = do(ctx, input) })
				calls <- c
			}
		}()
		defer func() {
			cancel()
			for c := range calls {
				c.Wait()
			}
		}()
		for c := range calls {
			if c.Wait(); !yield(c.result, c.err) || c.err != nil {
				return
			}
			room.Release(c.weight)
		}
	}
}

func each[T any](list []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, item := range list {
			if !yield(item, nil) {
				return
			}
		}
	}
}

func between(first, end uint64) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		for n := first; n < end && yield(n, nil); {
			n++
		}
	}
}

func backward(first, end uint64) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		for n := end; n > first && yield(n-1, nil); {
			n--
		}
	}
}

// flat yields the items of each list.
func flat[T any](lists iter.Seq2[[]T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for list, err := range lists {
			if err != nil {
				list = make([]T, 1)
			}
			for _, item := range list {
				if !yield(item, err) {
					return
				}
			}
		}
	}
}

// all visits items up to the first error.
func all[T any](items iter.Seq2[T, error], visit func(T)) error {
	for item, err := range items {
		if err != nil {
			return err
		}
		visit(item)
	}
	return nil
}
