// Package packaging holds the release script, the Debian package's files and the Helm chart, which has
// its own test in testdata/kubernetes. The others install Tallylog in each documented way,
// outside the checkout, and run the main job:
//
//	go test -tags shipping ./packaging
//
// They need git, dpkg, skopeo, umoci and systemd's tools, and take minutes on an empty build cache.
package packaging
