# LOSS-42: copying the validators again discarded a certified batch

Found by a model tester.

**How it showed.** On a network younger than a certificate's lifetime, the validators were moved without their vote records while the sequencers ran. After the documented second copy,
an ordered batch was on no storage node, and no validator became ready.

**Cause.** A storage node that did not know the head took it for 0, and signed uploads whose expiry was valid there. The second copy then discarded them. An older network refused them only by accident.

**Fix.** It refuses uploads until it knows the head. Sequencers retry, as they do after any restart of an older network.

**Test.** `a_member_signs_no_upload_before_it_knows_the_head`, seen failing without the fix. The tester's case lost a batch in 1 of 1 runs before the fix, and passed 2 of 2 with it.

**Cost.** On a new network, a batch can wait for one retry.
