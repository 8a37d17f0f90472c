//! A filter's position. It only moves forward, and passes a page only after that page was written to its socket.
//!
//! At most one page is unsent at a time, so a lost or refused one is returned again before any later one.

use futures::FutureExt;

use super::logs::LogCursor;
use crate::caller::SentSignal;

pub(super) struct FilterCursor {
    position: LogCursor,
    /// The end of the page that starts at `position`, and the signal of its answer.
    unsent_page: Option<(LogCursor, SentSignal)>,
}

impl FilterCursor {
    pub fn new(position: LogCursor) -> Self {
        Self { position, unsent_page: None }
    }

    /// Returns the position after everything that was sent.
    pub fn get_position(&mut self) -> LogCursor {
        if let Some((end, signal)) = self.unsent_page.take() {
            match signal.clone().now_or_never() {
                Some(Ok(())) => self.advance_to(end),
                Some(Err(_)) => {}
                None => self.unsent_page = Some((end, signal)),
            }
        }
        self.position
    }

    /// Returns the start of the next page, or the signal of the unsent page that decides it.
    pub fn get_page_start(&mut self) -> Result<LogCursor, SentSignal> {
        let position = self.get_position();
        self.unsent_page.as_ref().map_or(Ok(position), |(_, signal)| Err(signal.clone()))
    }

    pub fn advance_to(&mut self, end: LogCursor) {
        self.position = self.position.max(end);
    }

    /// Advances to `end` once `signal` succeeds. The page must start at the result of [`Self::get_page_start`].
    pub fn advance_when_sent(&mut self, end: LogCursor, signal: SentSignal) {
        self.unsent_page = Some((end, signal));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Config;
    use crate::caller::Caller;
    use crate::clients::Clients;
    use crate::memory::tests::create_memory;

    /// A batch on a connection of its own. Block `n` has the log `n`, unless `n` is a multiple of 3.
    struct Request {
        caller: Arc<Caller>,
        logs: Vec<u64>,
    }

    fn list_logs(numbers: std::ops::Range<u64>) -> Vec<u64> {
        numbers.filter(|number| number % 3 != 0).collect()
    }

    impl Request {
        fn new() -> Self {
            let client = Clients::default().get_client([192, 0, 2, 1].into(), &Config::default());
            Self { caller: Caller::new(create_memory(0), client, None, None), logs: Vec::new() }
        }

        /// Returns whether the poll could start.
        fn poll_filter(&mut self, cursor: &mut FilterCursor, block_count: u64, is_refused: bool) -> bool {
            let Ok(LogCursor { block_number: start, .. }) = cursor.get_page_start() else { return false };
            let (logs, end) = (list_logs(start..start + block_count), LogCursor::at_block(start + block_count));
            if logs.is_empty() {
                cursor.advance_to(end);
                return true;
            }
            cursor.advance_when_sent(end, self.caller.watch_response());
            if is_refused {
                self.caller.fail_last_signal()
            } else {
                self.logs.extend(logs)
            }
            true
        }

        fn send_response(self) -> Vec<u64> {
            self.caller.memory.signal_when_sent(self.caller.queue_response(1));
            self.caller.memory.release_sent_bytes(1);
            self.logs
        }
    }

    #[test]
    fn each_log_arrives_once_and_in_order_despite_stalls_losses_refusals_and_restarts() {
        for seed in 0..200 {
            let (mut random, mut cursor) = (StdRng::seed_from_u64(seed), FilterCursor::new(LogCursor::at_block(1)));
            let (mut requests, mut received) = ([(); 3].map(|()| Request::new()), Vec::new());
            for _ in 0..500 {
                let has_unsent_logs = requests.iter().any(|request| !request.logs.is_empty());
                let request = &mut requests[random.random_range(0..3)];
                match random.random_range(0..20) {
                    0..10 => {
                        let (block_count, is_refused) = (random.random_range(0..5), random.random_bool(0.3));
                        let has_started = request.poll_filter(&mut cursor, block_count, is_refused);
                        assert_eq!(has_started, !has_unsent_logs, "seed {seed}");
                    }
                    10..16 => received.extend(std::mem::replace(request, Request::new()).send_response()),
                    // The connection closes before or after its answer is queued.
                    16 => *request = Request::new(),
                    17 | 18 => {
                        let caller = std::mem::replace(request, Request::new()).caller;
                        caller.memory.signal_when_sent(caller.queue_response(1));
                    }
                    // A restart keeps the position, which is what the filter's file holds.
                    _ => {
                        (cursor, requests) =
                            (FilterCursor::new(cursor.get_position()), [(); 3].map(|()| Request::new()))
                    }
                }
            }
            assert!(received.len() > 20, "seed {seed} delivered only {} logs", received.len());
            assert_eq!(received, list_logs(1..cursor.get_position().block_number), "seed {seed}");
        }
    }

    #[test]
    fn an_unsent_page_does_not_undo_a_later_advance() {
        for is_sent in [false, true] {
            let (mut cursor, mut request) = (FilterCursor::new(LogCursor::at_block(1)), Request::new());
            request.poll_filter(&mut cursor, 2, false);
            cursor.advance_to(LogCursor::at_block(9));
            if is_sent {
                drop(request.send_response())
            } else {
                drop(request)
            }
            assert_eq!(cursor.get_page_start().ok(), Some(LogCursor::at_block(9)));
        }
    }
}
