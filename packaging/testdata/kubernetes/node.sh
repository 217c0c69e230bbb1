# A Kubernetes with a real API server and controllers, in which these functions do a node's work. Each pod runs from
# the image at ./rootfs as its spec says, in its own network, and each claim is an ext4 disk in a file.

# await COMMAND... only ends a hang, and is no measure of speed.
await() {
  local end=$((SECONDS + 180))
  until "$@" > await.out 2>&1; do
    ((SECONDS < end)) || { cat await.out; fail "never true: $*"; }
    sleep 0.5
  done
}
fail() { echo "FAIL: $*" >&2; exit 1; }

start_kubernetes() {
  mkdir disks pods logs
  ip link set lo up
  ip link add name pods up type bridge
  ip address add 192.0.2.1/24 dev pods
  mount -t tmpfs none /run # for the names of networks
  echo '127.0.0.1 localhost' > hosts
  mount --bind hosts /etc/hosts

  openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1 -keyout api.key -out api.crt 2> /dev/null
  local token
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" > tokens
  etcd --data-dir /run/etcd &> logs/etcd &
  kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address 127.0.0.1 --advertise-address 192.0.2.1 \
    --tls-cert-file api.crt --tls-private-key-file api.key --token-auth-file tokens --service-cluster-ip-range 198.51.100.0/24 \
    --service-account-issuer test --service-account-key-file api.key --service-account-signing-key-file api.key &> logs/api &
  export KUBECONFIG=$PWD/kubeconfig
  kubectl config set-cluster test --server https://127.0.0.1:6443 --certificate-authority api.crt
  kubectl config set-credentials test --token "$token"
  kubectl config set-context test --cluster test --user test
  kubectl config use-context test
  await kubectl get --raw /readyz
  kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false \
    --controllers statefulset,job,disruption,serviceaccount,garbagecollector &> logs/controllers &
  await kubectl get serviceaccount default
  kubectl label namespace default pod-security.kubernetes.io/{enforce,warn}=restricted
} > /dev/null

# connect SERVER gives a server its network, in which it is SERVER.test.
connect() {
  local address
  address=192.0.2.$(($(wc -l < hosts) + 1))
  echo "$address $1.test" >> hosts
  ip netns add "$1"
  ip link add name "pod${address##*.}" up master pods type veth peer name eth0 netns "$1"
  ip -n "$1" address add "$address/24" dev eth0
  ip -n "$1" link set eth0 up
  ip -n "$1" link set lo up
}

spec() { jq -r "$2" "pods/$1.json"; }
find_pod() {
  kubectl get pods -l "tallylog/server=$1" -o json | jq -e 'first(.items[] | select(.metadata.deletionTimestamp | not))' > "pods/$1.json"
}

# unpack KIND NAME FOLDER MODE lays out a config map or secret, behind links as a kubelet does.
unpack() {
  mkdir -p "$3/..data"
  kubectl get "$1" "$2" -o json | jq -r '.kind as $kind | .data | to_entries[] | "\(.key) \(.value | if $kind == "Secret" then . else @base64 end)"' |
    while read -r file text; do
      base64 -d <<< "$text" | install -m "$(printf %o "$4")" /dev/stdin "$3/..data/$file"
      ln -s "..data/$file" "$3"
    done
}

# contain SERVER becomes its container. It needs mounts of its own.
contain() {
  local pod root group name kind source mode path options command
  pod=$(mktemp -d "pods/$1.XXXX") root=$pod/root group=$(spec "$1" .spec.securityContext.fsGroup)
  cp -al rootfs "$root"
  mount --bind "$root" "$root"
  while read -r name kind source mode; do
    mkdir "$pod/$name"
    case $kind in
      configMap | secret) unpack "$kind" "$source" "$pod/$name" "$mode" ;;
      projected)
        spec "$1" '.spec.volumes[].projected.sources[]? | to_entries[] | "\(.key) \(.value.name)"' |
          while read -r kind source; do unpack "$kind" "$source" "$pod/$name" "$mode"; done ;;
      persistentVolumeClaim)
        [ -e "disks/$source" ] || mkfs.ext4 -q "disks/$source" 2G
        mount -o loop "disks/$source" "$pod/$name" ;;&
      # Some drivers do this at every mount, whatever the pod asks for.
      persistentVolumeClaim | emptyDir) chmod -R g+rwX "$pod/$name" ;;
    esac
    chgrp -R "$group" "$pod/$name"
  done < <(spec "$1" '.spec.volumes[] | [.name, (del(.name) | to_entries[0] | .key, (.value | .name // .secretName // .claimName // "-", .defaultMode))] | @tsv')
  while read -r source path options; do
    if [ -d "$pod/$source" ]; then mkdir "$root$path"; else touch "$root$path"; fi
    mount --bind -o "$options" "$pod/$source" "$root$path"
  done < <(spec "$1" '.spec.containers[0].volumeMounts[] | [([.name, .subPath // empty] | join("/")), .mountPath, if .readOnly then "ro" else "rw" end] | @tsv')
  install -D -m 644 hosts "$root/etc/hosts"
  mount --mkdir -t proc none "$root/proc"
  mount -o remount,bind,ro "$root"

  mapfile -t command < <(spec "$1" '(.spec.containers[0].env[] | select(.value) | "\(.name)=\(.value)"), "/usr/sbin/chroot",
    (.spec.securityContext | "--userspec=\(.runAsUser):\(.runAsGroup)", "--groups=\(.fsGroup)")'
    echo "$root"
    jq -r '.config.Entrypoint[]' image.json
    spec "$1" '.spec.containers[0].args[]')
  exec nsenter "--net=/run/netns/$1" setpriv --no-new-privs env -i "${command[@]}"
}
export -f contain unpack spec

declare -A running
start() {
  await find_pod "$1"
  unshare --mount bash -euo pipefail -c 'contain "$0"' "$1" &> "logs/$1" &
  running[$1]=$!
}

# finish SERVER waits for its container to end well.
finish() { wait "${running[$1]}"; }

# stop SERVER ends its container, which frees its disks.
stop() {
  kill "${running[$1]}"
  finish "$1"
}

# probe SERVER PROBE asks from outside the pod.
probe() {
  curl -fsS --max-time 10 "http://$1.test:$(spec "$1" ".spec.containers[0] | .$2.httpGet as \$get | .ports[] | select(.name == \$get.port) | \"\(.containerPort)\(\$get.path)\"")"
}

# ready SERVER waits for its probes, and tells Kubernetes.
ready() {
  await probe "$1" livenessProbe
  await probe "$1" readinessProbe
  kubectl patch pod "$1-0" --subresource status -p '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}' > /dev/null
}
