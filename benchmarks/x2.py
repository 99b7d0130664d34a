D=float(os.environ.get('XD',11.3)); START=os.path.getmtime('t0')
def late(): return time.time()-START>1440
def timed(name,side,count,nodes,cores,**k): return run(f'{name} {side} {count}',nodes,cores=cores,**k)
def series(name,side,costs,cores=C,reps=R):
    shapes=[0,cores,4,1]; cost=dict(zip(shapes,costs)); out=collections.defaultdict(list); lens=[]; ref={}; short=0
    if cores>C:
        for s in shapes:
            n=math.ceil(0.5/cost[s]); cost[s]=timed(name,side,n,s,cores)['seconds']/n*0.85
    for _ in range(reps):
        common=math.ceil(D/min(cost.values()))
        for s in shapes:
            if late(): break
            for attempt in range(2):
                n=math.ceil(D/cost[s]) if name=='poisson' else common
                r=timed(name,side,n,s,cores)
                if r['seconds']<900: cost[s]=min(r['seconds']/n,cost[s]*1.15)
                if r['seconds']>=D*10/11.3 or (name!='poisson' and s!=0) or attempt: break
                short+=1; common=math.ceil(D*1.05/cost[s])
            if s==0: ref=r
            ok=math.isclose(r['result'],ref['result'],rel_tol=1e-7 if name=='poisson' else 0)
            out[s].append(f"{r['seconds']/r.get('iterations',n)*1e6:.2f}[{r['seconds']:.1f}]"+('' if ok else 'BAD'))
    print(name,side,cores,'short',short)
    for s in shapes: print(' ',s,*out[s],flush=True)
def c4():
    subprocess.run('python3 benchmarks/xpatch.py && ninja -C build reprise poisson | tail -1',shell=True)
    cost={16:D/(D*55),128:D/(D*45)}; ref=run('poisson 181 1',0)['result']
    for _ in range(R):
        for t in (16,128):
            n=math.ceil(D/cost[t]*(1.6 if _==0 else 1)); r=run(f'poisson 181 {n}',1,256,tiles=t); cost[t]=r['seconds']/n
            print('C4',t,r['stat'][2:],r['seconds'],math.isclose(r['result'],ref,rel_tol=1e-7),flush=True)
def ring():
    env={**os.environ,'PYTHONPATH':os.path.abspath('build/lib/python3.11/dist-packages'),'OPENBLAS_NUM_THREADS':'1'}
    progs={'cpp':[B+'/ring_cpp'],'f90':[B+'/ring_f90'],'py':['/usr/bin/python3',os.path.abspath('examples/porting/ring.py')]}
    def start(p,us,options,pin):
        steps=math.ceil(D/11.3*(3e6 if us<=10 or p=='py' else 8e6)/48/(us+(10 if p=='py' else 0)))
        c=['timeout','-k','1','15',B+'/reprise','run','--quiet',*options.split(),'--run-directory',tempfile.mkdtemp(),'--',*progs[p],str(us*(125 if p!='py' else 1000)),str(steps)]
        return steps,subprocess.Popen(pin_command(c,get_cpus(C)) if pin else c,stdout=subprocess.PIPE,stderr=subprocess.DEVNULL,text=True,env=env)
    def finish(q):
        try: return json.loads(q.communicate()[0].splitlines()[-1])
        except Exception: return dict(result=None,seconds=1e9)
    keys=[(p,us) for p in progs for us in (1,10,100,10000)]
    seq={k:start(*k,'--sequential',False) for k in keys}; seq={k:(n,finish(q)) for k,(n,q) in seq.items()}
    for k,(n,s) in seq.items():
        shapes=['--nodes 1','--nodes 4',f'--nodes 1 --workers {4*C}'] if k[0]!='py' else ['--nodes 1',f'--nodes {C}',f'--nodes {C} --workers 4']
        o=[finish(start(*k,x,True)[1]) for x in shapes]
        print(k[0],f"task {s['seconds']/n/48*1e6:.1f} seq {s['seconds']:.1f}",*[f"{s['seconds']/r['seconds']:.2f}"+('' if r['result']==s['result'] else 'BAD') for r in o],flush=True)
def background():
    d=tempfile.mkdtemp(); q=subprocess.Popen(pin_command([B+'/reprise','run','--quiet',f'--nodes={C}','--run-directory',d,'--',B+'/poisson','64','1000',str(C)],get_cpus(C)),stdout=subprocess.DEVNULL)
    def snap(p,o):
        for t in os.listdir(f'/proc/{p}/task'):
            b=f'/proc/{p}/task/{t}/'; a=open(b+'schedstat').read().split(); o[t]=(open(f'/proc/{p}/comm').read().strip()+('-main' if t==str(p) else ''),*map(int,a))
            for c in open(b+'children').read().split(): snap(c,o)
        return o
    try:
        time.sleep(2); a=snap(q.pid,{}); time.sleep(2); b=snap(q.pid,{}); t=collections.defaultdict(lambda:[0,0,0])
        for k in a.keys()&b.keys():
            for i in range(3): t[a[k][0]][i]+=(b[k][i+1]-a[k][i+1])/2/(1e6 if i<2 else 1)
        print('ms/s run, delay, slices/s',{k:[round(x) for x in v] for k,v in t.items()},flush=True)
    except Exception as e: print(e)
    q.wait()
K=[('poisson',64,[3.1e-3,5e-3,6.5e-3,3.2e-3]),('poisson',256,[.021,.024,.027,.021]),('poisson',1024,[.44,.5,.55,.42]),('advection',128,[6.7e-6]*4),('advection',4096,[3.4e-3]*4)]
PARTS=[lambda:[series(*k) for k in K[:3]],lambda:([series(*k) for k in K[3:]],background()),lambda:(ring(),[series(*k,cores=2*C,reps=1) for k in K[:1]+K[3:4]+K[2:3]],[series(*k,cores=2*C,reps=1) for k in K[1:2]+K[4:] if time.time()-START<1290],c4())]
