# WRONG-3: `status` said `sent` while the destination was down

A model tester of the fixes after 8b6a3d3 found it. `status` exited 0 with `sent` for a payment that had executed.

**Cause.** `Client::get_message` had no value for "unknown", and put the destination's failure only in the text of `waitingFor`.

**Fix.** It returns `Status::Unknown`. `status` of an id or a hash prints that and exits 3. A wallet's list shows it and names the chain, as CLI-11 promises. Waits treat it as
"sent so far". The explorer, which had asked the destination a second time to tell the two apart, now uses this status. The SDK already threw.

**Test.** `cli/status.rs`: `the_status_is_unknown_while_the_destination_is_down`. It fails without the fix.

**Cost.** One more status value for scripts and Rust programs.
