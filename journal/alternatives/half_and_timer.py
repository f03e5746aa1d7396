"""Heads of several sizes, with and without a timer, in a fluid model. f is the part of a burst in the low class, k the
timer in solo times, and w its lag. A cell is the mean slowdown, and the worst burst over its equal-share time."""

import math,random,statistics,sys
from dataclasses import dataclass
@dataclass(eq=False)
class Job:
    compute: float; solo: float; links: tuple=(0,); jitter: float=0.01; m:int=1
    begins: float=0; sent: float=0; cut: float=0; late: bool=False
def share(js,hi):
    rates={j:0 for j in js}; room={l:1.0 for j in js for l in j.links}
    while live:=[j for j in js if all(room[l]>1e-6 for l in j.links)]:
        while live:
            n={}
            for j in live:
                for l in j.links: n[l,hi[j]]=n.get((l,hi[j]),0)+j.m
            lev,l,c=min((room[l]*((.9 if c else .1) if (l,not c) in n else 1)/k,l,c) for (l,c),k in n.items())
            for j in [j for j in live if l in j.links and hi[j]==c]:
                live.remove(j); rates[j]+=lev*j.m
                for x in j.links: room[x]-=lev*j.m
    return rates
def run(make,f,k,w,seed):
    d=random.Random(seed); jobs=make(d); ends={j:[] for j in jobs}; now=0; worst=0
    for j in jobs: j.begins=j.compute*d.gauss(1,j.jitter); j.cut=f*j.solo
    while min(map(len,ends.values()))<60:
        a=[j for j in jobs if j.begins<=now]; hi={j:j.sent>=j.cut-1e-7 for j in a}; r=share(a,hi)
        then=min([j.begins for j in jobs if j not in r]+[now+((j.solo if hi[j] else j.cut)-j.sent)/x for j,x in r.items()]+[j.begins+k*j.solo for j in a if not j.late])
        for j,x in r.items():
            j.sent+=x*(then-now)
            if not j.late and then>=j.begins+k*j.solo: j.late=True; j.cut=min(j.cut,j.sent+w*j.solo)
            if j.sent>j.solo-1e-6:
                worst=max(worst,(then-j.begins)/j.solo/max(sum(o.m for o in jobs if l in o.links)/j.m for l in j.links))
                j.begins=then+j.compute*d.gauss(1,j.jitter); j.sent=0;j.late=False;j.cut=f*j.solo; ends[j].append(then)
        now=then
    return statistics.mean((t[-1]-t[20])/(len(t)-21)/(j.compute+j.solo) for j,t in ends.items()),worst
C={"four":lambda _:[Job(200,60) for _ in range(4)],"jit5":lambda _:[Job(200,60,jitter=.05) for _ in range(4)],"3%":lambda _:[Job(200+6*n,60) for n in range(4)],
"unrel":lambda d:[Job(p*.8,p*.2) for p in (d.uniform(150,450) for _ in range(4))],"six":lambda _:[Job(200,60) for _ in range(6)],"eight":lambda _:[Job(200,26) for _ in range(8)],
"mesh":lambda d:[Job(200,40,tuple(d.sample(range(8),2))) for _ in range(16)],"mouse":lambda d:[Job(100,10),Job(200,300)],"wide":lambda d:[Job(100,20,m=8),Job(200,300)]}
print(" "*22,*(f"{c:12}" for c in C))
for f,k,w in [(0,1e9,0),(.5,1e9,0),(.5,1,0),(.5,1,.05),(.5,.5,0),(.5,.5,.05),(.5,.5,.15),(1/8,1e9,0),(1/16,1e9,0),(1/24,1e9,0),(1/48,1e9,0)]:
    o=[[run(m,f,k,w,s) for s in range(4)] for m in C.values()]
    print(f"f{f:.3f} k{k:<6.2g} w{w:<5}",*(f"{statistics.mean(a for a,_ in x):.3f}/{max(b for _,b in x):.2f}  " for x in o),flush=True)
