#!/usr/bin/env python3
"""Plays small random scenarios in the simulator with --untuned, and adds up what each family of them shows.

usage: hard_families.py FAMILY[,FAMILY...] FIRST-LAST VARIANT...
A variant is a program, perhaps followed by NAME=VALUE for its environment and by options. A lone seed prints its scenario.
"""

import json, math, os, random, re, subprocess, sys, tempfile
from concurrent.futures import ThreadPoolExecutor


def between(rng, low, high):
    return math.exp(rng.uniform(math.log(low), math.log(high)))


def fabric(rng, seconds, mbit, trunks=1, buffers=(5, 10, 10, 20)):
    links = ", ".join(f'{{ between = ["s{k}", "s{k + 1}"], rate = "{mbit}Mbit" }}' for k in range(trunks))
    noise = rng.choice(["", 'timer_lateness = "30us"\ndelay_jitter = "10us"\nclock_drift_ppm = 20\n'])
    return (f'duration = "{seconds}s"\n\n[fabric]\nnic = "{mbit * rng.choice([1, 4, 30])}Mbit"\n'
            f'buffer = "{rng.choice(buffers)}ms"\ndriver_states_rate = {rng.choice(["true", "false"])}\n'
            f"links = [{links}]\n{noise}")


def job(name, mbit, solo, compute, count=1, start=0, ends=(0, 1), pattern="pairs", more=""):
    return (f'\n[[job]]\nname = "{name}"\ncount = {count}\nworkers = ["s{ends[0]}", "s{ends[1]}"]\npattern = "{pattern}"\n'
            f'compute = "{compute:.1f}ms"\nburst = "{solo * mbit / 8:.0f}KB"\njitter = "{compute / 100:.2f}ms"\n'
            f'start = "{start:.2f}s"\n{more}')


def kill(at, names):
    return f'\n[[event]]\nat = "{at:.2f}s"\ndo = "kill"\nfor = "0.5s"\njobs = {json.dumps(names)}\n'


def overload(rng):
    """Two kinds of job overload one link, and one kind is killed and comes back."""
    text, count = fabric(rng, 10, 100), rng.randint(1, 4)
    for name, n in ("a", rng.randint(1, 5)), ("b", count):
        solo = between(rng, 15, 100)
        text += job(name, 100, solo, solo * between(rng, 0.1, 2), n, pattern=rng.choice(["pairs", "pairs", "ring"]))
    return text + kill(2, [f"b{k}" for k in range(count)])


def relaunch(rng):
    """Thirty of 36 equal jobs are killed, and come back together."""
    solo, pattern = between(rng, 10, 25), rng.choice(["pairs", "ring"])
    compute = solo * (36 / rng.uniform(0.7, 0.95) - 1)
    text = fabric(rng, 10, 100) + "".join(job(n, 100, solo, compute, k, pattern=pattern) for n, k in [("a", 6), ("b", 30)])
    return text + kill(3, [f"b{k}" for k in range(30)])


def chain(rng):
    """Unlike jobs overload a chain of two to four trunks."""
    trunks = rng.randint(2, 4)
    text = fabric(rng, 8, 80, trunks)
    for k in range(rng.randint(4, 7)):
        solo = between(rng, 15, 100)
        text += job(f"j{k}-", 80, solo, solo * between(rng, 0.7, 4), rng.randint(1, 3), rng.uniform(0, 1),
                    rng.sample(range(trunks + 1), 2), rng.choice(["pairs", "ring"]))
    return text


def tcp(rng):
    """A few jobs share one to three trunks with TCP, which is there from the start or comes later."""
    trunks, solo = rng.choice([1, 1, 2, 3]), between(rng, 40, 150)
    text = fabric(rng, 8, 100, trunks, (2, 5, 10, 16))
    text += job("a", 100, solo, solo * between(rng, 1, 4), rng.randint(1, 4), rng.choice([0, 1]), (0, trunks))
    policy = f'policy = "{rng.choice(["tcp-cubic", "tcp-reno"])}"\n'
    return text + job("tcp", 100, 1000, rng.choice([0, 0, 300]), 1, rng.choice([0, 2]), (0, trunks), more=policy)


def longmix(rng):
    """One or two jobs of long bursts share a link with a job of shorter ones."""
    t=fabric(rng,20,50,buffers=(10,10,20)); solo=between(rng,150,1500); pat=rng.choice(["pairs","pairs","ring"])
    t+=job("long",50,solo,max(120,solo*between(rng,.1,1)),rng.choice([1,1,2]),rng.choice([0,1]),pattern=pat)
    s=between(rng,10,250)
    return t+job("short",50,s,s*rng.choice([0,.4,1]),1,rng.choice([0,2]),pattern=pat)


def longvs(rng):
    """A job of long bursts shares a link with one that never pauses."""
    t=fabric(rng,20,50,buffers=(10,)); solo=between(rng,130,1000)
    t+=job("long",50,solo,300)
    return t+job("short",50,between(rng,8,100),0,more=rng.choice(['','policy="fair"\n']))


def longlate(rng):
    """The same with other sizes, where the first job may never have the link to itself."""
    m=rng.choice([50,200]); t=fabric(rng,8,m,buffers=(10,)); solo=between(rng,130,600)
    t+=job("long",m,solo,300)
    return t+job("short",m,between(rng,30,120),0,more=rng.choice(['','policy="fair"\n']))


def fastmix(rng):
    """Unlike fast jobs cross one to three trunks with short buffers."""
    m=rng.choice([10000,25000]); tr=rng.choice([1,2,2,3])
    links=", ".join(f'{{ between = ["s{k}", "s{k+1}"], rate = "{m}Mbit" }}' for k in range(tr))
    t=f'duration = "{15000/m}s"\n[fabric]\nnic="{m}Mbit"\nbuffer="{rng.choice([120,200,300])}us"\nmtu=9000\ndelay="2us"\nhosts="measured"\nlinks=[{links}]\n'
    for k in range(rng.randint(2,5)):
        s=between(rng,3,50); t+=job(f"j{k}-",m,s,s*rng.choice([0,.3,1,2]),1,0,(0,tr) if k==0 else sorted(rng.sample(range(tr+1),2)))
    return t


def scenario(family, seed):
    return f"seed = {seed}\n" + globals()[family](random.Random(f"{family}{seed}"))


def play(family, seed, variant):
    program, *words = variant.split()
    environment = dict(word.split("=") for word in words if word[0].isupper())
    with tempfile.TemporaryDirectory() as folder:
        open(f"{folder}/s.toml", "w").write(scenario(family, seed))
        command = [program, "sim", f"{folder}/s.toml", "--untuned", "--threads", "1", "--out", f"{folder}/out"]
        command += [word for word in words if not word[0].isupper()]
        printed = subprocess.run(command, capture_output=True, text=True, env=os.environ | environment).stdout
        figures = json.load(open(f"{folder}/out/figures.json"))
    packets, dropped = map(int, re.findall(r"(\d+) packets in \d+ batches, (\d+) dropped", printed)[0])
    return (figures["over_equal_share_bound"], figures["bursts_judged"], figures["worst_over_equal_share"],
            dropped / packets, figures["whole_run_slowdown"] or 1, seed)


if __name__ == "__main__":
    if "-" not in sys.argv[2]:
        sys.exit(print(scenario(sys.argv[1], int(sys.argv[2])), end=""))
    first, last = map(int, sys.argv[2].split("-"))
    for family in sys.argv[1].split(","):
        for variant in sys.argv[3:]:
            with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
                runs = list(pool.map(lambda seed: play(family, seed, variant), range(first, last + 1)))
            over, judged, worst, loss, slowdown, _ = zip(*runs)
            print(f"{family} {variant}: {sum(over)} of {sum(judged)} over the bound in {sum(map(bool, over))} runs, worst "
                  f"{max(worst):.1f}, loss {sum(loss) / len(runs):.2%}, slowdown {math.prod(slowdown) ** (1 / len(runs)):.3f}; most late",
                  *(f"{run[5]}:{run[0]}" for run in sorted(runs, reverse=True)[:4] if run[0]), "most lost",
                  *(f"{run[5]}:{run[3]:.0%}" for run in sorted(runs, key=lambda run: -run[3])[:3]), flush=True)
