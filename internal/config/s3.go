package config

import (
	"cmp"
	"fmt"
	"os"
)

// S3 is a file that says how to reach an S3 service. It converts to a bucket.Access.
type S3 struct {
	Endpoint  string `toml:"endpoint"`
	Region    string `toml:"region"`
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
}

// LoadS3 reads one, which must be as closely kept as a key. With no path it gives the zero value, which suits a folder.
func LoadS3(path string) (s S3, err error) {
	if path == "" {
		return s, nil
	}
	if err = Read(path, &s); err != nil {
		return s, err
	}
	if info, err := os.Stat(path); err != nil || !closed(info) {
		return s, cmp.Or(err, fmt.Errorf("other users have access to the secret key in %s: run chmod 600 on it", path))
	}
	return s, in(path, cmp.Or(required("endpoint", s.Endpoint), required("region", s.Region), required("access_key", s.AccessKey), required("secret_key", s.SecretKey)))
}
