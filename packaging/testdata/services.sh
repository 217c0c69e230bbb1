# Sets a member up as docs/install.md says, in the package unpacked at $ROOT, and runs
# the command lines of its units. Three more members make a cluster with it.
set -euo pipefail
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
broker=$ROOT/etc/tallylog/broker store=$ROOT/etc/tallylog/store relay=$ROOT/etc/tallylog/relay
start() { exec $(sed -n "/^ExecStart=/ { s/^ExecStart=//; s/\${LISTEN}/127.0.0.1:$((PORT + 6))/; s/ \$AFTER_RECOVERY//; s#\(^\| \)/#\1$ROOT/#g; p }" "$ROOT/lib/systemd/system/$1"); }

cat > terms.toml <<'END'
name = "packaged"
settings = { retention_age = "1h", retention_bytes = "1GiB" }
topic = [{ name = "payments", lanes = 4, writers = ["*"], readers = ["*"] }]
END
tallylog setup init --dir bank-0 --name bank-0 --address 127.0.0.1:$PORT --stores 127.0.0.1:$((PORT + 5))
for n in 1 2 3; do tallylog setup init --dir bank-$n --name bank-$n --address 127.0.0.1:$((PORT + n)); done
tallylog setup assemble terms.toml bank-*/card.toml --out draft.toml
for n in 0 1 2 3; do tallylog setup sign draft.toml --dir bank-$n; done
for n in 1 2 3; do tallylog setup finish draft.toml bank-*/signature.toml --dir bank-$n; done

mkdir -p "$broker" "$store" "$relay" "$ROOT/var/lib/tallylog"
cp bank-0/{broker.key,broker.crt,broker.toml} "$broker"
sed -i "s#^data = .*#data = \"$ROOT/var/lib/tallylog/data\"#" "$broker/broker.toml"
tallylog setup finish draft.toml bank-*/signature.toml --dir "$broker"
cp "$broker/cluster.toml" bank-0
tallylog cert issue relay --dir bank-0 --roles relay --advertise 127.0.0.1:$((PORT + 4))
cp bank-0/{relay.key,relay.crt,relay.toml,cluster.toml} "$relay"
tallylog setup store --config "$broker/broker.toml" --address 127.0.0.1:$((PORT + 5)) --out store-0
cp store-0/* "$store"
sed -i "s#^data = .*#data = \"$ROOT/var/lib/tallylog-store/data\"#" "$store/store.toml"

start tallylog-store.service &
start tallylog-broker.service &
start tallylog-relay.service &
for n in 1 2 3; do tallylog broker --config bank-$n/broker.toml & done
tallylog cert issue ops --dir bank-0 --roles producer,reader
export TALLYLOG_PROFILE=bank-0/ops.toml

# A broker that is set up from a copy of its keys first needs n-f others. Once bank-3 is down
# again, nothing is appended unless the units' broker votes and their store keeps it.
until [ "$(tallylog status | grep -c ' voting ')" = 4 ]; do sleep 0.2; done
kill $!
wait $!
until tallylog relay describe 127.0.0.1:$((PORT + 4)); do sleep 0.2; done
echo 'pay 10' | tallylog produce payments
test "$(tallylog consume payments --until-end)" = 'pay 10'
test -n "$(ls "$ROOT/var/lib/tallylog/data")"
test -n "$(ls "$ROOT/var/lib/tallylog-store/data")"

kafka=$ROOT/etc/tallylog/kafka
mkdir -p "$kafka"
tallylog cert issue gateway --dir bank-0 --roles producer,worker,reader
cp bank-0/{gateway.key,gateway.crt,gateway.toml,cluster.toml} "$kafka"
openssl req -x509 -newkey ed25519 -nodes -subj /CN=gateway -keyout "$kafka/tls.key" -out "$kafka/tls.crt"
cp "$kafka/tls.crt" "$kafka/clients-ca.crt"
start tallylog-kafka.service &
curl --silent --fail --retry 30 --retry-delay 1 --retry-all-errors http://127.0.0.1:$((PORT + 56))/ready
