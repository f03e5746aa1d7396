# A late rank was called unreachable

**Found by** CI, in one run of `test_a_loss_ends_every_step_of_a_new_group[store]` on a busy machine.

**Symptom.** A PyTorch job failed to start because a live rank had "never answered".

**Cause.** With `all_listening`, a rank had to open the group within `silence`, although its endpoint was answering all along.

**Fix.** The silence counts from the endpoint's last answer. The join of a later generation keeps the old rule: the first attempt changed that too, and `ChangeSearch` showed ranks waiting for members that had gone on without them.

**Test.** `LateRank.IsNotMissingWhileItsEndpointAnswers`.
