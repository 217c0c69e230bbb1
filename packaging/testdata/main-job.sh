# Carries payments through seven brokers to two workers, with two brokers killed half
# way. It runs in an empty folder, with free ports from $PORT.
set -euo pipefail
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
pay() { seq "$1" "$2" | awk '{ print "acct-" $1 % 50 ":" $1 }' | tallylog produce payments --key-sep :; }

tallylog dev --dir d --base-port "$PORT" > dev.out &
until grep -qs ready dev.out; do kill -0 $!; sleep 0.2; done
export TALLYLOG_PROFILE=$PWD/d/client.toml

pay 1 500
kill -9 $(cat d/broker-0/pid d/broker-1/pid)
pay 501 1000
tallylog consume payments --group settlement --until-end > worker-1 &
tallylog consume payments --group settlement --until-end > worker-2
wait $!
sort -nu worker-1 worker-2 | cmp - <(seq 1000)

tallylog console --listen :0 > console.out &
until grep -qs ready console.out; do kill -0 $!; sleep 0.2; done
curl -fsS --noproxy '*' "$(cut -d' ' -f2 console.out)" > page.html
grep -q 'Lanes by owner' page.html
