# The runner called an endpoint unresponsive after 1.5 s, not 10 (fixed)

**Symptom.** `delays_links_between_zones_for_both_kinds_of_client_through_a_partition` failed once, at a load average of 330, with `runner:unresponsive-nodes` at 6. Each note said "Request timeout". The run's 14 nodes had 0.38 cores in all, and every operation was served.

**Cause.** The check gives an endpoint 10 s, but it used the load's clients, which give up after 1.5 s so that they fail over. One slow answer ended the comparison.

**Fix.** The comparison repeats a connection or a request that has timed out, until those 10 s have passed.

**Test.** `an_endpoint_that_never_responds_is_listed_even_if_its_chain_was_idle` still requires a silent endpoint to be reported. The slow case has no test, because it would depend on timing.
