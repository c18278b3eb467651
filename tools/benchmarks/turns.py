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
