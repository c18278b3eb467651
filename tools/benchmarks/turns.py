"""Trial only: sums up what src/base/trace.h wrote. cause share%/us each/longest us/ms a second in turns over 0.5 ms"""
import sys,os,re,glob,ast
from collections import defaultdict
names={}
for h in glob.glob('src/protocol/*.h'):
    for n,k in re.findall(r'struct (\w+) \{\s*static constexpr \w+ kType\D*(\d+)',open(h).read()): names['f%d'%(int(k)%300)]=n
d=os.environ['TURNS']
logs=[[ast.literal_eval(l) for l in open(f) if l.endswith('\n')] for f in sorted(glob.glob(d+'/[0-9]*'),key=lambda f:int(f.split('/')[-1]))]
def show(title,which,a,b,top):
    c=defaultdict(lambda:[0,0,0,0]);t=[0]*6;n=0;x=[0]*6
    for i in which:
        for p,r in zip(logs[i],logs[i][1:]):
            if not(a<=r[0]/2 and r[0]/2+.5<=b): continue
            n+=.5;t=[u+v for u,v in zip(t,r[5])];x=[u+v-w for u,v,w in zip(x,r[1:4]+r[4],p[1:4]+p[4])]
            for k,v in r[6].items(): e=c[names.get(k,k)];e[0]+=v[0];e[1]+=v[1];e[2]=max(e[2],v[2]);e[3]+=v[3]
    if not n: return
    best=sorted(c.items(),key=lambda e:-e[1][0]-10*e[1][3])[:top]
    print(title,'busy%.1f'%(sum(v[0] for v in c.values())/n/1e7),*(round(v/n) for v in x),'T',*(round(v/n) for v in t),'|',*(f'{k} {v[0]/n/1e7:.1f}/{v[0]/max(v[1],1)/1e3 if v[1] else 0:.2g}/{v[2]//1000}/{v[3]/n/1e6:.0f}' for k,v in best))
spans=[tuple(map(float,l.split())) for l in open(d+'/spans')]
top=int(sys.argv[2]);last=len(logs)-1
if 'r' in sys.argv[1]:
    a,b=spans[0]
    show('before',range(last),a-5,a,top//2);show('old',[0],a,b,top);show('new',[last],a,b,top)
if 'o' in sys.argv[1]:
    a,b=spans[1];rest=[i for i in range(1,last+1) if i!=2]
    show('before',rest,a-5,a,top//2);show('drained',[2],a,b,top);show('others',rest,a,b,top)
p99={int(l.split()[0]):float(l.split()[1]) for l in open(d+'/p99')}
for a,b in spans:
    slots=range(int(2*a)+1,int(2*b))
    if 't' in sys.argv[1]: print('p99/100',*('%.0f'%(p99.get(s,0)/100) for s in range(slots[0]-3,slots[-1]+6)))
    if 'v' not in sys.argv[1]: continue
    n=int(os.environ['VARIANTS'])
    calm=sum(v[0] for l in logs for r in l if a-5<=r[0]/2<a-1 for v in r[6].values())/8
    for variant in range(n):
        mine=[s for s in slots[2:-1] if s%n==variant];c=defaultdict(int);pages=1
        for l in logs:
            for p,r in zip(l,l[1:]):
                if r[0] in mine:
                    pages+=r[2]-p[2]
                    for k,v in r[6].items(): c[names.get(k,k)]+=v[0]
        print('v',variant,round(2*pages/max(1,len(mine))),'us/page %.2f'%((sum(c.values())-calm*len(mine))/pages/1e3),*('%s %.2f'%(k[:6],c[k]/pages/1e3) for k in 'sChunk sSmall rBulk transfers Pages mover'.split()),'p99',*sorted(round(p99[s]/10) for s in mine))
