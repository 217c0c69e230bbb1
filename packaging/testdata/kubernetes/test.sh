#!/usr/bin/env bash
# Takes the steps of docs/kubernetes.md with this checkout's image and chart, for four members. It needs root, and the
# programs that .ci/run installs. It has its own processes, mounts and network, with no route to any other.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
if (($$ != 1)); then
  work=$(mktemp -d)
  trap 'rm -rf "$work"' EXIT
  CGO_ENABLED=0 go -C "$here/../../.." build -trimpath -o "$work/program" ./cmd/tallylog
  "$here/../../containers.sh" "$work" 0.0.0+test "$work/program"
  env -iC "$work" PATH="$work/rootfs/usr/bin:$PATH" HOME="$work" unshare --net --pid --kill-child --mount-proc "$here/test.sh"
  exit
fi
umask 022
source "$here/node.sh"
trap 'echo "FAIL: line $LINENO"' ERR
trap '(($? == 0)) || tail -n 8 logs/*' EXIT
heading() { echo "$SECONDS s: $*"; }

# refused WORDS COMMAND...
refused() {
  ! "${@:2}" &> refusal || fail "not refused: ${*:2}"
  grep -qF -- "$1" refusal || fail "refused without '$1': $(cat refusal)"
}

heading 'The image holds only the program, and names a user that is not root'
skopeo --insecure-policy copy -q oci-archive:tallylog_0.0.0+test.oci.tar oci:image:native
skopeo inspect --config oci:image:native > image.json
[ "$(jq -r .config.User image.json)" = 65532:65532 ] || fail "$(cat image.json)"
umoci --log error raw unpack --image image:native rootfs
[ "$(find rootfs ! -type d)" = rootfs/usr/bin/tallylog ] || fail "$(find rootfs)"

start_kubernetes
members=(bank-{0..3}) voters=(bank-{0..3}-voter) others=(bank-0-{store-a,store-b,relay-a,gateway-a,gateway-b}) archivers=(bank-0-archiver-{disk,s3})
for server in "${voters[@]}" "${others[@]}" "${archivers[@]}"; do connect "$server"; done

cat > terms.toml <<'END'
name = "charted"
settings = { retention_age = "1h", retention_bytes = "256MiB" }
topic = [{ name = "payments", lanes = 4, writers = ["*"], readers = ["*"], archives = ["bank-0"] }]
END
{
  tallylog setup init --dir bank-0 --name bank-0 --address bank-0-voter.test:7400 --stores bank-0-store-a.test:7400,bank-0-store-b.test:7400
  for m in "${members[@]:1}"; do tallylog setup init --dir "$m" --name "$m" --address "$m-voter.test:7400"; done
  tallylog setup assemble terms.toml bank-*/card.toml --out draft.toml
  for m in "${members[@]}"; do tallylog setup sign draft.toml --dir "$m"; done
  for m in "${members[@]}"; do
    tallylog setup finish draft.toml bank-*/signature.toml --dir "$m"
    rm -r "$m/data"
    kubectl create secret tls "$m" --cert "$m/broker.crt" --key "$m/broker.key"
  done
  tallylog cert issue ops --dir bank-1 --roles producer,reader
  tallylog cert issue relay --dir bank-0 --roles relay --advertise bank-0-relay-a.test:7400
  tallylog cert issue gateway --dir bank-0 --roles producer,worker,reader
  tallylog cert issue archiver --dir bank-0 --roles archiver,reader
  for name in relay gateway archiver; do kubectl create secret tls $name --cert bank-0/$name.crt --key bank-0/$name.key; done
  tallylog cert issue outbox --dir bank-0 --roles producer
  echo 'outbox = { password = "0123456789abcdef", profile = "outbox.toml" }' > users.toml
  kubectl create secret generic kafka-users --from-file={users.toml,bank-0/outbox.{toml,crt,key}}

  # One certificate serves the gateway, its client and S3, and is its own CA.
  openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=DNS:bank-0-gateway-a.test,DNS:bank-0-gateway-b.test,IP:192.0.2.1 -keyout tls.key -out tls.crt
  kubectl create secret generic kafka-tls --from-file tls.crt --from-file tls.key --from-file clients-ca.crt=tls.crt
  printf '%s = "%s"\n' endpoint https://192.0.2.1:8333 region us-east-1 access_key test secret_key test | install -m 600 /dev/stdin s3.toml
  kubectl create secret generic s3 --from-file s3.toml --from-file ca.crt=tls.crt
} &> logs/setup
mkdir -p buckets/bank-0
rclone serve s3 buckets --addr 192.0.2.1:8333 --auth-key test,test --cert tls.crt --key tls.key &> logs/s3 &
export TALLYLOG_PROFILE=bank-1/ops.toml

# deploy MEMBER FLAG...
deploy() {
  [ "$1" != bank-0 ] || set -- "$@" -f "$here/bank-0.yaml"
  helm upgrade --install "$1" ./tallylog-*.tgz --set-file clusterFile="$1/cluster.toml" \
    --set "member=$1,voter.address=$1-voter.test:7400,voter.secret=$1,image.repository=tallylog" "${@:2}" > /dev/null
}
owner_is() { [ "$(kubectl get pods -l "tallylog/server=$1" -o 'jsonpath={..ownerReferences[0].kind}')" = "$2" ]; }
# task MEMBER TASK FLAG...
task() {
  local status=0
  deploy "$1" --set "voter.task=$2" "${@:3}"
  await owner_is "$1-voter" Job
  start "$1-voter"
  finish "$1-voter" || { status=$?; cat "logs/$1-voter"; }
  deploy "$1" "${@:3}"
  await owner_is "$1-voter" StatefulSet
  return $status
}

heading 'Bad values are refused with their cause'
refused stoers deploy bank-1 --set stoers.a.address=a:1
refused 'bank-1-relay-a needs the value secret' deploy bank-1 --set relays.a.address=a:1
refused 'must be a size' deploy bank-1 --set voter.resources.limits.memory=512m
refused 'needs the value s3Secret' deploy bank-0 --set s3Secret=
refused 'cannot have the setting state' deploy bank-1 --set voter.settings.state=/data/state

heading 'Four members are founded, under the restricted standard for pods'
for m in "${members[@]}"; do task "$m" found; done
# New settings replace a pod, even one that has never been ready.
pod_id() { kubectl get pod bank-1-voter-0 -o 'jsonpath={.metadata.uid}'; }
is_replaced() { [ "$(pod_id)" != "$1" ]; }
first=$(pod_id)
deploy bank-1 --set voter.settings.cache_bytes=64MiB
await is_replaced "$first"
for server in "${voters[@]}" "${others[@]}" "${archivers[@]}"; do start "$server"; done
for server in "${voters[@]}" "${others[@]}"; do ready "$server"; done
grep -qP '^Uid:(\t65532){4}$' "/proc/${running[bank-0-voter]}/status"
grep -qzx GOMEMLIMIT=$(((8 << 30) * 9 / 10)) "/proc/${running[bank-0-voter]}/environ"
refused 'Read-only file system' touch "/proc/${running[bank-0-voter]}/root/file"

heading 'Payments pass through the gateway to readers and both archives'
seq 100 | timeout 180 kcat -P -b bank-0-gateway-a.test:7400 -t payments -X enable.idempotence=true -X security.protocol=ssl \
  -X ssl.ca.location=tls.crt -X ssl.certificate.location=tls.crt -X ssl.key.location=tls.key
echo 101 | timeout 180 kcat -P -b bank-0-gateway-b.test:7400 -t payments -X enable.idempotence=true -X security.protocol=sasl_ssl \
  -X ssl.ca.location=tls.crt -X sasl.mechanism=PLAIN -X sasl.username=outbox -X sasl.password=0123456789abcdef
paid=101
all_are_in() { tallylog consume payments "$@" | sort -n | cmp - <(seq $paid); }
await all_are_in --until-end
await all_are_in --cluster bank-0/cluster.toml --to-head --archive "/proc/${running[bank-0-archiver-disk]}/root/archive/tallylog"
SSL_CERT_FILE=tls.crt await all_are_in --cluster bank-0/cluster.toml --to-head --archive s3://bank-0/log --s3 s3.toml
await test -d buckets/bank-0/log/_backup
[ "$(kubectl get service bank-0-relay-a -o 'jsonpath={.spec.externalTrafficPolicy}')" = Local ]

heading 'A drain takes one store, and neither the other nor the voter'
evict() {
  kubectl create --raw "/api/v1/namespaces/default/pods/$1-0/eviction" -f - <<< '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'"$1"'-0"}}'
}
await evict bank-0-store-a
refused 'disruption budget' evict bank-0-store-b
refused 'disruption budget' evict bank-0-voter
stop bank-0-store-a
start bank-0-store-a
ready bank-0-store-a

pay() { echo $((paid + 1)) | tallylog produce payments --timeout 3m 2> logs/produce; ((++paid)); }

heading 'All voters move with their volumes at once, and none is marked'
stop bank-0-voter
stop bank-1-voter
for server in bank-{2,3}-voter; do
  kill -9 "${running[$server]}"
  finish "$server" 2> /dev/null || true
done
kubectl delete pods -l app.kubernetes.io/component=voter > /dev/null
for server in "${voters[@]}"; do start "$server"; done
for server in "${voters[@]}"; do ready "$server"; done
pay
! grep 'may be old' logs/*-voter || fail 'a voter was marked'

voter=bank-3-voter
back_up() { for use in data state; do cp "disks/$voter-$use" "snapshot-$use"; done; }
restore_blocks() { for use; do cp --remove-destination "snapshot-$use" "disks/$voter-$use"; done; }
restore_files() {
  rm "disks/$voter-$1"
  mkfs.ext4 -q "disks/$voter-$1" 2G > /dev/null
  unshare --mount sh -ec "mount --mkdir -o loop,ro snapshot-$1 old; mount --mkdir -o loop disks/$voter-$1 new; cp -a old/tallylog new"
}
# marked REASON starts the voter, which must say why it distrusts its disk, and then rejoin.
marked() {
  start $voter
  ready $voter
  pay
  stop $voter
  grep -q "may be old.*$1" logs/$voter || fail "not marked because $1"
}
stop $voter
back_up
start $voter
ready $voter
stop bank-2-voter # so that the payment needs this one's votes
pay
start bank-2-voter
ready bank-2-voter
stop $voter

heading 'A restored voter is marked'
restore_blocks data
marked 'has voted since'
for use in data state; do
  back_up
  restore_files $use
  marked "$use folder is a copy"
done
restore_blocks data
rm disks/$voter-state
marked 'is missing'

heading 'A task marks a snapshot of both volumes, and none founds a voter twice'
restore_blocks data state
is_marked() { unshare --mount sh -ec "mount --mkdir -o loop,ro disks/${1:-$voter-data} old; tallylog inspect old/tallylog --json" | tee logs/inspect | jq .must_rejoin; }
[ "$(is_marked)" = false ]
task bank-3 mark-restored
[ "$(is_marked)" = true ]
refused 'needs an empty one' task bank-3 found
start $voter
ready $voter
pay
await all_are_in --until-end

heading 'A voter is restored to a new claim'
cp snapshot-data disks/restored
kubectl delete statefulset $voter > /dev/null
stop $voter
task bank-3 mark-restored --set voter.volumes.data.existingClaim=restored
[ "$(is_marked restored)" = true ]
start $voter
ready $voter
pay
await all_are_in --until-end

heading 'Volumes outlast their release'
helm uninstall bank-3 > /dev/null
[ "$(kubectl get pvc $voter-{data,state} -o 'jsonpath={..deletionTimestamp}{..phase}')" = 'Pending Pending' ]
