# KNOWN-6: validators' and the transport's fixes without a test

| Fix | Test | Seen to fail |
|---|---|---|
| A failed `accept` does not end the listener | `a_listener_accepts_again_after_it_has_run_out_of_descriptors`, on real sockets | With a return in place of the retry |
| A feed's silence timeout on a narrow link | `updates_and_answers_that_take_longer_than_their_timeouts_arrive_over_a_narrow_link` | With arriving chunks ignored |
| A follower's requests on a narrow link | The second half of that test, and `a_call_outlasts_its_idle_timeout_while_its_response_arrives` | The first, with a plain timeout in `BaseClient::fetch` |
| A snapshot's download on a narrow link | `snapshot_that_takes_longer_than_its_timeout_arrives_over_a_narrow_link` | With a plain timeout |
| The validator rebuild's fallback | [HALT-2](HALT-2-unequal-pruning.md) removed it. Its replacement has two tests | |

`validators_with_a_pruned_log_are_rebuilt_in_turn` had come to rebuild only two validators, because a damaged log is now repaired in place. It rebuilds three again, checks that each has set its log aside, and then repairs the fourth.
