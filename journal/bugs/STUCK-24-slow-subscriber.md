# STUCK-24: a slow subscriber was disconnected

**Found by** a model tester of the clients of `8b6a3d3`.

**Symptom.** A client that read 20 kB/s reached the write timeout after about 3,000 of 12,500 logs.

**Cause.** Linux reports a socket as writable only once a third of its buffer, of up to 4 MB, is free. Such a client also sees a ping too late to
answer it.

**Fix.** `TCP_NOTSENT_LOWAT` of 64 KiB, and accepted data counts as a sign of life. A client must still read enough in 30 s for its own kernel to
open the window.

**Test.** `a_blocked_socket_is_writable_after_a_short_read` failed without the option.

**Cost.** A large answer takes more system calls. That was not measured.
