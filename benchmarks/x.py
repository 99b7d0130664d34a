import sys,os,subprocess,json,tempfile,statistics,math,re,time,collections
from harness import create_mpi_command, get_cpus, pin_command
B=os.path.abspath('build/bin'); C=int(os.environ.get('XC',16)); S=float(os.environ.get('XS',1)); R=int(os.environ.get('XR',3))
def run(case,nodes,bits=0,tiles=None,extra=(),prefix=(),cores=C):
    name,side,count=case.split(); a=[side,str(math.ceil(int(count)*S))]
    with tempfile.TemporaryDirectory() as d:
        c=create_mpi_command([f'{B}/{name}-mpi',*a],cores,cores) if nodes==0 else pin_command([f'{B}/reprise','run','--quiet',f'--nodes={min(nodes,cores)}',*extra,f'--run-directory={d}','--',f'{B}/{name}',*a,str(tiles or cores)],get_cpus(cores))
        p=subprocess.run([*prefix,'timeout','-k','2','40',*c],capture_output=True,text=True,env={**os.environ,'XB':str(bits)})
    try: r=json.loads(p.stdout.splitlines()[-1])
    except Exception: return dict(seconds=999,result=0,stat=['fail']*4)
    m=re.search('XSTAT (.*)',p.stderr); r['stat']=m[1].split() if m else ['']*4
    return r
def compare(case,variants,stat=False):
    t=collections.defaultdict(list); ms=[]
    for _ in range(R):
        m=run(case,0); ms.append(m['seconds'])
        for v in variants:
            r=run(case,v[0],v[1],extra=v[2:]); ok=math.isclose(r['result'],m['result'],rel_tol=1e-7)
            t[v].append(f"{r['seconds']:.2f}"+('' if ok else 'BAD')+('('+'/'.join(r['stat'][:3])+')' if stat else ''))
    print(case,'MPI',' '.join(f'{x:.2f}' for x in ms))
    for v in variants: print(*v,':',*t[v],flush=True)
def release(bits):
    for b in bits:
        o=collections.defaultdict(list)
        for _ in range(R):
            for t in (16,128): o[t].append(run('poisson 181 40',1,b|256,tiles=t)['stat'][3])
        print('C4',b,dict(o),flush=True)
def profile(case,nodes,bits=0,n=14,main=False):
    r=run(case,nodes,bits,prefix=['perf','record','-q','-F','2000','-o','/tmp/x.perf'])
    o=subprocess.run(['perf','script','-i','/tmp/x.perf','-F','comm,pid,tid,ip,sym'],capture_output=True,text=True).stdout
    c=collections.Counter()
    for l in o.splitlines():
        m=re.match(r'\s*(\S+)\s+(\d+)/(\d+)\s+\S+ (.*)',l)
        if m and m[1].startswith(case.split()[0]) and (not main or m[2]==m[3]): c[re.sub(r'<.*|\[abi.*','',m[4]).split('::')[-1].split('_MOD_')[-1][:17]]+=1
    t=sum(c.values())+1
    print('P',case,nodes,bits,f"{r['seconds']:.2f}:",' '.join(f'{k} {100*v/t:.0f}' for k,v in c.most_common(n)),flush=True)
exec(open(sys.argv[1]).read())
n=int(sys.argv[2])
if n<len(PARTS): PARTS[n]()
