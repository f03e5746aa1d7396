"""send and recv with a peer or a network that fails."""

import random
import signal

from harness import keygen, kill
from transfer_test import SLOWLY, TransferTest


class Network(TransferTest):
    def test_silent_peer(self):
        self.fails(self.transfer.send("--timeout", "200ms"), "peer_silent: .*" + self.transfer.listen[0])
        self.fails(self.transfer.recv("--timeout", "200ms"), "peer_silent")

    def test_wrong_key_delivers_nothing_and_harms_nobody(self):
        receiver = self.transfer.recv()
        self.fails(self.transfer.send("--timeout", "500ms", key=keygen(self.transfer.folder / "other")), "peer_silent")
        self.assertEqual(self.transfer.events(), [])
        self.succeeds(self.transfer.send())
        self.succeeds(receiver)
        self.transfer.check_complete()

    def test_relay_that_loses_repeats_and_damages(self):
        draw = random.Random(1)

        def alter(packet, _):
            cut = draw.randrange(len(packet))
            damaged = packet[:cut] + bytes([packet[cut] ^ 4]) + packet[cut + 1 :]
            return draw.choice([[], [packet, packet], [damaged], [packet[:cut], packet]] + [[packet]] * 30)

        self.transfer.through_relay().alter = alter
        self.completes()

    def test_both_ends_come_back_on_new_ports(self):
        self.transfer.through_relay()
        receiver, sender = self.transfer.recv(), self.transfer.send(*SLOWLY)
        self.wait_for_ack(300_000)
        kill(receiver)
        self.transfer.move_receiver()
        receiver = self.transfer.recv()
        self.wait_for_ack(self.transfer.highest("acked") + 1)
        kill(sender)
        self.succeeds(self.transfer.send())
        self.succeeds(receiver)
        self.transfer.check_complete()

    def test_small_socket_buffer_gets_a_hint(self):
        receiver = self.transfer.recv(SMALL_BUFFERS="1")
        self.succeeds(self.transfer.send(*SLOWLY))
        self.assertRegex(self.succeeds(receiver), "warning: .* 213KB .*net.core.rmem_max=")

    def test_stall_is_shown(self):
        receiver, sender = self.transfer.recv(), self.transfer.send(*SLOWLY)
        self.wait_for_ack(1)
        receiver.send_signal(signal.SIGSTOP)
        self.assertRegex(sender.stderr.readline(), "stalled: " + self.transfer.listen[0])
        receiver.send_signal(signal.SIGCONT)
        self.succeeds(sender)
        self.succeeds(receiver)
        self.transfer.check_complete()

    def test_hung_disk_stalls_and_fails_both_ends_and_loses_nothing(self):
        flag = self.transfer.folder / "hang"
        receiver = self.transfer.recv("--timeout", "2s", HANG_FLAG=flag)
        sender = self.transfer.send("--timeout", "2s", *SLOWLY)
        self.wait_for_ack(1)
        flag.touch()
        self.fails(sender, "(?s)stalled: .*receiver's disk.*storage: .*receiver's disk")
        self.fails(receiver, "(?s)stalled: .*disk.*storage: .*disk")
        self.completes()
