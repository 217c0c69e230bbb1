// Package packaging holds the release script and the Debian package's files. Its tests
// install Tallylog in each documented way, outside the checkout, and run the main job:
//
//	go test -tags shipping ./packaging
//
// They need git, dpkg and systemd's tools, and take minutes on an empty build cache.
package packaging
