#!/usr/bin/env bash
# Usage: packaging/release.sh [FOLDER]
# Builds the release archives, Debian packages, OCI image and Helm chart of this checkout, into dist/ by default.
set -euo pipefail
umask 022
root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$root/dist}"
out=$(cd "${1:-$root/dist}" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$root"

GOBIN=$work go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0
build() { CGO_ENABLED=0 go build -trimpath -buildvcs=true -ldflags=-s -o "$1" ./cmd/tallylog; }

# Go derives the version from the git tag or commit. Every file is named by what it stamped.
build "$work/native"
VERSION=$(go version -m "$work/native" | awk '$1 == "mod" { print substr($3, 2) }')
[[ $VERSION == [0-9]* ]] || { echo "Go stamped no version: build in a clone, not in a git worktree" >&2; exit 1; }
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
# Debian demands an address, and the project has none that takes mail.
MAINTAINER=${MAINTAINER:-Tallylog maintainers <tallyway@users.noreply.github.com>}
export VERSION SOURCE_DATE_EPOCH MAINTAINER

debian_changelog() {
  printf 'tallylog (%s) unstable; urgency=medium\n\n  * See CHANGELOG.md.\n\n -- %s  %s\n' \
    "${VERSION/-/\~}" "$MAINTAINER" "$(git log -1 --format=%cD)" | gzip -9n
}

files=()
for os in linux darwin; do
  for arch in amd64 arm64; do
    name=tallylog_${VERSION}_${os}_$arch
    stage=$work/$name
    mkdir -p "$stage/completions"
    GOOS=$os GOARCH=$arch build "$stage/tallylog"
    cp -R README.md CHANGELOG.md docs monitoring "$stage"
    for shell in bash zsh fish; do
      "$work/native" completion $shell > "$stage/completions/tallylog.$shell"
    done
    tar -C "$work" --owner=0 --group=0 --numeric-owner -czf "$out/$name.tar.gz" "$name"
    files+=("$name.tar.gz")
    if [ $os = linux ]; then
      debian_changelog > "$stage/changelog.Debian.gz"
      STAGE=$stage ARCH=$arch "$work/nfpm" package --config packaging/nfpm.yaml --target "$out/$name.deb" > /dev/null
      files+=("$name.deb")
    fi
  done
done
packaging/containers.sh "$out" "$VERSION" "$work"/*_linux_*/tallylog
files+=("tallylog_$VERSION.oci.tar" "tallylog-$VERSION.tgz")
cd "$out"
shasum -a 256 "${files[@]}" | tee SHA256SUMS
