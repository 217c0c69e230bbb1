#!/bin/bash
# xd.sh TRIAL...: plays the decay after a pause for each, side by side on six cores.
export TALLYLOG=$PWD/tallylog STRAIN=$PWD/strain SRC=$PWD PYTHONPATH=$PWD/../shared/faults PYTHONDONTWRITEBYTECODE=1
d=$(mktemp -d) i=0
for t; do
	TRIAL=${t%@*} timeout 170 taskset -c $((i*6))-$((i*6+5)) /usr/bin/python3 ../shared/faults/open/delivery-decays-after-a-pause.py --quick --rate=${t#*@} --memory=22 >$d/$i-$t 2>&1 &
	i=$((i+1))
done
wait
python3 - $d/* <<'PY'
import re,sys
for f in sys.argv[1:]:
    s=open(f).read()
    rows=re.findall(r'acked (\d+)/s .*?handled (\d+)/s .*?lag \d+ (\d+)s .*?cpu ([\d.]+).*? bundles (\d+)',s)
    col=lambda i:','.join(str(int(r[i])//1000) for r in rows[7:])
    lost={}
    for k,v in re.findall(r'lost:(\w+)=(\d+)',''.join([l for l in s.splitlines(True) if 'acked' in l][8:])): lost[k]=lost.get(k,0)+int(v)
    print(f.split('/')[-1],'cpu',rows[2:3] and rows[2][3],'ack',col(0),'dl',col(1),'age',','.join(r[2] for r in rows[7:]),'cpu',','.join(r[3] for r in rows[9::3]),'bu',','.join(r[4] for r in rows[9::3]),lost,s.splitlines()[-1][:40])
PY
