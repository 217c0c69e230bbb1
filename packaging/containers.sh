#!/usr/bin/env bash
# Usage: packaging/containers.sh FOLDER VERSION PROGRAM...
# Writes one OCI image of some static Linux builds, and the Helm chart that names it.
set -euo pipefail
umask 022
here=$(cd "$(dirname "$0")" && pwd) out=$1 version=$2
tag=${version/+/_} # a tag cannot have a plus
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# pack leaves out all that differs between machines, so that members can compare their builds.
pack() { tar --owner=0 --group=0 --numeric-owner --sort=name --mtime="@${SOURCE_DATE_EPOCH:-0}" "$@"; }

mkdir -p "$work/usr/bin"
for program in "${@:3}"; do
  install -m 755 "$program" "$work/usr/bin/tallylog"
  pack -C "$work" -cf "$work/$(go version -m "$program" | sed -n 's/.*GOARCH=//p').tar" usr
done
go -C "$here/image" run . "$work/image" "$tag" "$work"/*.tar
pack -C "$work/image" -cf "$out/tallylog_$version.oci.tar" oci-layout index.json blobs

cp -R "$here/chart" "$work/tallylog"
sed "s/^version: .*/version: $version/; s/^appVersion: .*/appVersion: $tag/" "$here/chart/Chart.yaml" > "$work/tallylog/Chart.yaml"
pack -C "$work" -czf "$out/tallylog-$version.tgz" tallylog
