"""Plants one fault at a time in the core, and counts the seeds that notice. Run it from the root of a built clone."""
import subprocess,sys,re,collections
M=[
("commit shown before its sync","inbox.cpp","  if (durable_) return;\n  const bool small","  if (durable_) { committed_ = end; owe_status({}); return; }\n  const bool small"),
("ack shown before its sync","outbox.h","return file_.saved().cursor; }","return file_.wanted().cursor; }"),
("no fencing","fence.h","    const bool known = peer.incarnation == own_.peer_incarnation;","    if (peer.epoch != 0) { own_.peer_incarnation = peer.incarnation; own_.epoch = peer.peer_epoch; return Verdict::admitted; }\n    const bool known = peer.incarnation == own_.peer_incarnation;"),
("no compare-and-swap","fence.h","(newcomer ? peer.highest_epoch : peer.epoch) < own_.peer_epoch) return Verdict::peer_is_stale;","!newcomer && peer.epoch < own_.peer_epoch) return Verdict::peer_is_stale;\n    if (newcomer) const_cast<Credentials&>(peer).highest_epoch = std::max(peer.highest_epoch, own_.peer_epoch);"),
("no tag check on data","inbound_session.cpp","packet.subspan(sizeof header), place)) return false;","packet.subspan(sizeof header), place) && header.message_length > 60000) return false;"),
("no history check","outbox.cpp","is_before(answer.committed, mark_) && !(seekable_ && answer.seekable)","false"),
("no digest proof","outbox.cpp","if (queue_.before(handed_over.messages) != handed_over) return diverge(handed_over);",""),
("one state copy","cursor_file.cpp","writes_ % 2 * kCopyStride","0"),
("no state checksum","cursor_file.cpp","!= checksum(file, body))","== 0)"),
("unreceived kept for a new sender","inbox.cpp","  reassembly_.forget_unreceived();\n  answer_","  answer_"),
("late stall","stream_end.h","milliseconds(800)","milliseconds(1200)"),
]
for name,f,a,b in M:
    p='src/protocol/'+f; c=open(p).read()
    if a not in c: print(name,'NOT APPLICABLE'); continue
    open(p,'w').write(c.replace(a,b,1))
    r=subprocess.run('ninja -C build -j4 fault_search',shell=True,capture_output=True,text=True)
    o=subprocess.run('timeout 100 build/tests/sim/faults/fault_search --threads 4',shell=True,capture_output=True,text=True)
    open(p,'w').write(c)
    k=collections.Counter(l.split(': ',2)[-1][:70] for l in o.stdout.splitlines() if l.startswith('seed'))
    print(name,'|',r.returncode,o.returncode,o.stdout.splitlines()[-1:],k.most_common(1),flush=True)
