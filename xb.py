#!/usr/bin/env python3
# xb.py SPEC...: plays the main job on groups of cores side by side. SPEC is cores[,key=value...].
import sys,os,json,subprocess,time,glob,tempfile,shutil,threading
def cpus(s):
    a,b=s.split('-'); return set(range(int(a),int(b)+1))
def kids(p):
    out=[]
    for f in glob.glob('/proc/[0-9]*/stat'):
        try:
            if int(open(f).read().rsplit(')',1)[1].split()[1])==p: out.append(int(f.split('/')[2]))
        except OSError: pass
    return out
def play(spec,res,i):
    parts=spec.split(','); o=dict(p.split('=',1) for p in parts[1:])
    d=tempfile.mkdtemp(dir=o.get('tmp','/tmp'))
    env=dict(os.environ,TMPDIR=d,TRIAL=o.get('t',''))
    if 'load' in o: env['GOMAXPROCS']='8'
    cmd=['taskset','-c',parts[0],'unshare','-n','bash','-c','ip link set lo up; exec "$@"','x',o.get('bin','./tallylab'),'run','scenarios/'+o.get('s','clearing')+'.toml','--rate',o.get('rate','110000'),'--duration',o.get('d','12s'),'--set','setup='+o.get('setup','12s'),'--set','drain=2s','--set','overtime=1s','--set','settings.retention_bytes=512MiB','--json','--out',d+'/out']
    p=subprocess.Popen(cmd,env=env,stdout=open(d+'/r.json','w'),stderr=open(d+'/err','w'))
    time.sleep(3)
    for _ in range(3):
      for k in kids(p.pid):
        try:
          if 'load-' in open(f'/proc/{k}/cmdline').read():
            for t in os.listdir(f'/proc/{k}/task'):
                if 'nice' in o: os.setpriority(os.PRIO_PROCESS,int(t),int(o['nice']))
                if 'load' in o: os.sched_setaffinity(int(t),cpus(o['load']))
        except OSError: pass
      time.sleep(1)
    p.wait()
    try: res[i]=spec+' '+line(d,int(o.get('d','12s')[:-1]))
    except Exception as e: res[i]=spec+' FAILED '+repr(e)+open(d+'/err').read()[-200:]
    shutil.rmtree(d)
def line(d,secs):
    r=json.load(open(d+'/r.json'))
    st={s['stage']:s['mean_ms'] for s in r.get('stages') or []}
    busy={x['resource']:x['busy'] for x in r.get('resources') or []}
    c=r.get('controls') or {}
    cores={}
    for f in glob.glob(d+'/out/*.notes1.jsonl'):
        u=[n for n in map(json.loads,open(f)) if 'usage' in n and 3e9<=n['at']<=secs*1e9+2e8]
        k=os.path.basename(f)[0]
        if len(u)>1 and k in 'brls': cores[k]=cores.get(k,0)+(u[-1]['usage']['cpu']-u[0]['usage']['cpu'])/(u[-1]['at']-u[0]['at'])
    by=r['events_by_second']; lost={}
    for l in r.get('losses') or []: lost[l['cause']]=lost.get(l['cause'],0)+l['lanes']
    mx=lambda k:c.get(k,{}).get('max',0)/1e6
    if r['p99_ms']<3000: return f"ok={r['passed']} dl/s={r['events_per_s']:.0f} p50={r['p50_ms']} p99={r['p99_ms']} us={r.get('cpu_us_per_event')} lost={lost} stolen={r.get('stolen_cores')}"
    return (f"ack={r['events_acknowledged']//1000} dl={sum(by)//1000} dl/s={r['events_per_s']/1000:.0f} lost={r['lanes_lost']}{str(lost).replace(chr(39),'').replace(' ','') if lost else ''} viol={r['violations']} by="+','.join(str(x//1000) for x in by[:secs+2])
      +' cpu='+''.join(f'{k}{v:.1f}' for k,v in sorted(cores.items()))+' ms='+','.join(f"{k[:4]}{st.get(k,0):.0f}" for k in ['sync','batch_trip','execution','delivery','copies','handler_wait','handler'])
      +' busy='+','.join(f"{k.split('/')[1][:6]}{busy.get(k,0)*100:.0f}" for k in ['loop/feed','link/consumers','window/feed_share'])+f" rat={mx('intake_ration_bytes_per_second'):.0f}/{mx('relay_ration_bytes_per_second'):.0f} sp={mx('feed_from_spool_bytes_per_second'):.0f} bu={mx('feed_from_bundles_bytes_per_second'):.0f} chg={sum((r.get('client_changes') or {}).values())} st={r.get('stolen_cores')}")
res={}
ts=[threading.Thread(target=play,args=(s,res,i)) for i,s in enumerate(sys.argv[1:])]
[t.start() for t in ts]; [t.join() for t in ts]
for i in sorted(res): print(res[i])
