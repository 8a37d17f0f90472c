//! Clock, tasks, sockets and storage behind one handle.
