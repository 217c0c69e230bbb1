#!/usr/bin/env python3
import sys,re,json,os,subprocess
root='/work/wt/relay/internal/'; out={}
for m in re.finditer(r'\{file = "(.*?)", constant = "(.*?)", (by|times) = (\d+)',open('/tmp/relay/scaled.toml').read()):
    f,c,k,n=m.groups()
    if 'simhost/link' in f or not os.path.exists(root+f): continue
    s=out.get(f) or open(root+f).read()
    if s.count(c)!=1: print('skip',f,c); continue
    out[f]=s.replace(c,c+(' / ' if k=='by' else ' * ')+n)
f='broker/voter/intake/relays.go'; out[f]=open(root+f).read().replace('maxOvertaken = 512 << 10','maxOvertaken = 16 << 10')
f='lab/simhost/link.go'; s=open(root+f).read(); assert '&to.inFree' in s
out[f]=s.replace('&to.inFree','&to.outFree')
d='/tmp/relay/ov-'+sys.argv[1]; os.makedirs(d,exist_ok=True); rep={}
for i,(f,s) in enumerate(out.items()):
    open(f'{d}/{i}.go','w').write(s); rep[root+f]=f'{d}/{i}.go'
rep[root+'lab/sim/x_test.go']='/tmp/relay/x_test.go'
json.dump({'Replace':rep},open(d+'/o.json','w'))
sys.exit(subprocess.call(['/work/h/wide','go','test','-vet=off','-overlay',d+'/o.json','-c','-o',f'/tmp/relay/{sys.argv[1]}.sim','./internal/lab/sim'],cwd='/work/wt/relay'))
