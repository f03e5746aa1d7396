"""Two hosts with a router between them, for the doctor. The script's own namespace is the router."""

from lib.common import *

ADDRESSES = {"one": "10.0.1.2", "two": "10.0.2.2"}
_holders = {}


def new_host(name):
    holder = _holders[name] = Process(["unshare", "-n", "sleep", "300"]).child.pid
    until(
        lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"), "the host had its namespace"
    )
    sh(f"{on(name)} ip link set lo up")
    return holder


def on(name):
    return f"nsenter -t {_holders[name]} -n"


def make_routed_hosts():
    """The router's interfaces are to-one and to-two."""
    write("/proc/sys/net/ipv4/ip_forward", "1")
    for name, address in ADDRESSES.items():
        router = address[:-1] + "1"
        sh(
            f"ip link add to-{name} type veth peer name eth0 netns {new_host(name)} && "
            f"ip addr add {router}/24 dev to-{name} && ip link set to-{name} up"
        )
        sh(
            f"{on(name)} sh -c 'ip addr add {address}/24 dev eth0 && ip link set eth0 up && "
            f"ip route add default via {router}'"
        )


def router_rule(rule):
    sh(
        "nft add table ip faults; nft add chain ip faults forward '{ type filter hook forward priority 0; }' && "
        f"nft add rule ip faults forward '{rule}'"
    )


def doctors(*options):
    """Runs the doctor from host one to host two, and returns the connecting process."""
    start = lambda name, *end: Process(
        [*on(name).split(), T, "doctor", *end, "--key", "key", "--timeout", "5s", *options]
    )
    listening, connecting = start("two", "--listen", "0.0.0.0:9000"), start("one", "--to", ADDRESSES["two"] + ":9000")
    listening.wait(60), connecting.wait(60)
    connecting.listening = listening
    return connecting


def finding(process, topic):
    """The verdict and the text on a topic, for the way from host one to host two."""
    lines = process.out.partition(f"From {ADDRESSES['one']}")[2].partition("\n\n")[0].splitlines()[1:]
    for text in "\n".join(lines).replace("\n" + 18 * " ", " ").splitlines():
        words = text.split()
        if words[1] == topic:
            return words[0], " ".join(words[2:])
    cannot(f"the doctor said nothing of {topic}: {process.err}")
