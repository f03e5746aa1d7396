#!/bin/sh
# usage: two_classes.sh MEGABITS
# Shapes this network namespace's loopback as one link with two classes. The type of service 104 gets nine tenths, and
# 72 gets the rest. Other packets pass freely.
set -e
PATH=$PATH:/usr/sbin:/sbin
ip link set lo up mtu 9000 gso_max_size 9000
ip route replace local 127.0.0.1 dev lo table local congctl cubic
tc -batch - <<END
qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate ${1}mbit burst 60k cburst 60k quantum 9000
class add dev lo parent 1:1 classid 1:10 htb rate 8kbit ceil ${1}mbit cburst 60k quantum 9000
class add dev lo parent 1:1 classid 1:90 htb rate 72kbit ceil ${1}mbit cburst 60k quantum 81000
qdisc add dev lo parent 1:10 bfifo limit 64m
qdisc add dev lo parent 1:90 bfifo limit 64m
filter add dev lo parent 1: protocol ip prio 1 u32 match ip tos 0x48 0xfc flowid 1:10
filter add dev lo parent 1: protocol ip prio 2 u32 match ip tos 0x68 0xfc flowid 1:90
END
