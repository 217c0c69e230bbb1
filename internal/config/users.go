package config

import (
	"cmp"
	"fmt"
	"os"

	"github.com/tallyway/tallylog/internal/format/identity"
)

const (
	// maxUsers bounds a gateway's connections to the cluster, since each user has its own.
	maxUsers    = 32
	minPassword = 16
)

// User is one who may sign in at a Kafka gateway.
type User struct {
	Password string `toml:"password"`
	Profile  string `toml:"profile"`
}

// ReadUsers reads a file that has a table under each user's name.
func ReadUsers(path string) (users map[string]User, err error) {
	if info, err := os.Stat(path); err == nil && !closed(info) {
		return nil, fmt.Errorf("other users have access to the passwords in %s: run chmod 600 on it", path)
	} else if err := Read(path, &users); err != nil {
		return nil, err
	} else if len(users) == 0 || len(users) > maxUsers {
		return nil, fmt.Errorf("%s must list 1 to %d users, not %d", path, maxUsers, len(users))
	}
	for name, u := range users {
		if err := cmp.Or(identity.CheckName("its", name), required("profile", u.Profile)); err != nil {
			return nil, fmt.Errorf("%s: user %.80q: %w", path, name, err)
		} else if len(u.Password) < minPassword {
			return nil, fmt.Errorf("%s: user %q needs a password of at least %d characters", path, name, minPassword)
		}
		users[name] = User{u.Password, Beside(path, u.Profile)}
	}
	return users, nil
}
