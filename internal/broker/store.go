package broker

import "errors"

// Store is a running store process. Its methods are safe from any goroutine.
type Store struct{}

// StartStore is Start for the store that its member lists, or will list, at an address.
func StartStore(Config, string) (*Store, error) {
	return nil, errors.New("this build cannot run a store yet")
}
