// Fluid model of one link, to choose the shape of the weight.
#include <bits/stdc++.h>
using namespace std; typedef vector<double> V;
int fam; 
struct J{double S,C,start;bool flat;};
struct Case{vector<J> j;int kind;double T;unsigned seed;};
double U(const V&x,double S,double d,double age,double duty){
 double sz=min(clamp(-x[0]*log(S/.01),-x[1],x[2]),x[3]-log(duty+1e-9)), L=max(age-d,0.);
 if(fam==0){age=min(age,exp(x[9]));double o=max(0.,age-d-x[4]);return x[10]+sz*exp(-x[11]*o)+x[5]*(.5-(1-d)*exp(-x[6]*o))+x[7]*log1p(age)+x[8]*log1p(o);}
 double t=x[10]+sz+x[5]*(d-.5), f=x[4]+x[8]*log(L/(1+L/exp(x[9]))+1e-3)+x[6]*(d-.5);
 if(fam==1) return max(t,f)+log1p(exp(-fabs(t-f)));
 f=x[4]+x[8]*log((L+x[7]*d)/(1+(L+x[7]*d)/exp(x[9]))+1e-3)+x[6]*(d-.5)+x[11]*sz; return max(t,f)+log1p(exp(-fabs(t-f)));}
struct R{double slow=0,pen=0,worst=0,hi=0;};
R run(const V&x,const Case&c){mt19937 g(c.seed);normal_distribution<> N;int n=c.j.size();struct St{double next,t0,d,u,err,sum=0;int k=0;bool on=0;};vector<St>s(n);
 for(int i=0;i<n;i++)s[i].next=c.j[i].start+c.j[i].C*(1+.01*N(g)); double t=0;R r;V w(n);
 while(t<c.T){double dt=1e9,W=0;for(int i=0;i<n;i++){auto&a=s[i];auto&j=c.j[i];if(!a.on&&a.next<=t+1e-12){a.on=1;a.t0=t;a.d=0;a.err=.2*N(g);}
   if(a.on){double u=j.flat?0:U(x,j.S,a.d,max(0.,t-a.t0-.0015)/j.S,j.S/(j.S+j.C));W+=w[i]=exp(u+a.err);dt=min(dt,j.S/7);}else dt=min(dt,a.next-t);}
  for(int i=0;i<n;i++)if(s[i].on)dt=min(dt,(1-s[i].d)*c.j[i].S*W/w[i]+1e-9);
  t+=dt;if(W>0)r.hi+=dt/c.T*(pow(max(0.,log(W/n)-2),2)+.3*pow(max(0.,-2-log(W)),2));
  for(int i=0;i<n;i++)if(s[i].on){auto&a=s[i];auto&j=c.j[i];a.d+=dt*w[i]/W/j.S;if(a.d>=1){a.on=0;double q=(t-a.t0)/(n*j.S+.002);r.worst=max(r.worst,q);a.sum+=(t-a.t0+j.C)/(j.S+j.C);a.k++;a.next=t+j.C*(1+.01*N(g));}}}
 for(auto&a:s)r.slow+=(a.k?a.sum/a.k:5)/n; r.pen=pow(max(0.,r.worst-1.15),2);return r;}
vector<Case> make(unsigned seed,int m){mt19937 g(seed);auto u=[&](double a,double b){return a+(b-a)*(g()/4294967296.);};auto lu=[&](double a,double b){return exp(u(log(a),log(b)));};vector<Case>v;
 for(int k=0;k<m;k++){Case c;c.kind=k%5;c.seed=g();int n;
  if(c.kind==0){n=2+g()%7;double S=lu(.008,1),P=S*n/u(.6,.92);for(int i=0;i<n;i++)c.j.push_back({S,P-S,0,0});c.T=20*P;}
  else{n=c.kind==1?2:c.kind==4?4+g()%5:2+g()%3;double M=0;for(int i=0;i<n;i++){double S=lu(.008,.35),C=c.kind==3?S*n*lu(.5,3):u(0,1)<(c.kind==1?.4:.15)?0:lu(.01,.3);c.j.push_back({S,C,u(0,.2),c.kind!=3&&i==0&&u(0,1)<.3});M=max(M,n*S+C);}c.T=3*M;}
  v.push_back(c);}return v;}
double score(const V&x,const vector<Case>&cs,bool p=0){double sl[5]={},w[5]={},pen=0,hi=0;int late=0;for(auto&c:cs){R r=run(x,c);sl[c.kind]+=log(r.slow)*5/cs.size();w[c.kind]=max(w[c.kind],r.worst);pen+=r.pen/cs.size();hi+=r.hi/cs.size();late+=r.worst>1.5;}
 double s=1.5*sl[0]+sl[3]+.3*(sl[1]+sl[2]+sl[4])+3*pen+.02*hi;if(p){printf("score %.4f late %d hi %.2f:",s,late,hi);for(int k=0;k<5;k++)printf(" %.3f/%.2f",exp(sl[k]),w[k]);printf("\n  ");for(double a:x)printf("%.2f ",a);puts("");}return s;}
int main(int,char**a){fam=atoi(a[1]);V x=fam?V{1,1,1.5,-.7,0,4.3,1,0,2.5,1.5,0,0}:V{1,1,1.5,-.7,.35,4.3,.28,1,2,1.25,0,0};V sd{.3,.4,.4,.5,fam?.6:.15,.8,fam?.6:.3,.3,.6,.4,.6,.2};auto test=make(1,600);score(x,test,1);mt19937 g(atoi(a[2]));normal_distribution<>N;
 for(int it=0;it<45;it++){auto cs=make(100+it,150);vector<pair<double,V>>p;for(int k=0;k<24;k++){V y=x;for(int i=0;i<12;i++){y[i]+=sd[i]*N(g)*(1-it/60.);if(i<3||i==11||i==7||(i==6&&!fam))y[i]=max(y[i],0.);}p.push_back({score(y,cs),y});}sort(p.begin(),p.end());for(int i=0;i<12;i++){x[i]=0;for(int k=0;k<6;k++)x[i]+=p[k].second[i]/6;}}
 score(x,test,1);}
