//! How many endpoints each kind of answer needs, so that no single one can mislead the client.
//!
//! | Answer | Needs |
//! |---|---|
//! | A proof of a fact that stays true | One endpoint |
//! | A proof that can be stale; a submission | Two endpoints |
//! | An unproved value | Two equal answers, or else three to take a median of |
//! | An absence; a refusal | A majority, or what can be had once the others have failed |

use std::time::Duration;

use interlane_rpc_types::ErrorCode;
use jsonrpsee::http_client::HttpClient;
use tokio::time::{Instant, sleep};

use super::{Endpoints, Reply};
use crate::ClientError;

/// How long requests are repeated while the endpoints are unavailable.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that is further behind reports that it is not ready.
const MAX_LAG: Duration = Duration::from_millis(1500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);

/// The outcome of asking each endpoint at most once.
enum Attempt<T> {
    Decided(Reply<T>),
    /// The error to return if no later attempt decides.
    Undecided(ClientError),
}

impl Endpoints {
    /// Returns the results of `count` endpoints, or of at least one if the others fail.
    pub async fn fetch_responses<T, F>(&self, count: usize, request: impl Fn(HttpClient) -> F) -> Reply<Vec<T>>
    where
        F: Future<Output = Reply<T>>,
    {
        self.fetch_complete_responses(count, |_| true, request).await
    }

    /// Like [`Self::fetch_responses`], but a result that `is_complete` rejects is returned without counting.
    pub async fn fetch_complete_responses<T, F>(
        &self,
        count: usize,
        is_complete: impl Fn(&T) -> bool,
        request: impl Fn(HttpClient) -> F,
    ) -> Reply<Vec<T>>
    where
        F: Future<Output = Reply<T>>,
    {
        let count_missing =
            |replies: &[Reply<T>]| match replies.iter().flatten().filter(|response| is_complete(response)).count() {
                _ if self.is_refused_by_majority(replies) => 0,
                response_count => count.saturating_sub(response_count),
            };
        let decide = |responses: Vec<T>, errors| {
            if responses.is_empty() { self.select_error(errors) } else { Attempt::Decided(Ok(responses)) }
        };
        self.query_with_retries(request, count_missing, |_| false, decide).await
    }

    /// Returns unproved results: two equal ones, or three, or as many as there are. One false result can therefore
    /// be neither the median nor the most frequent one, unless all but two endpoints fail or time out.
    ///
    /// The caller takes the upper of two different votes. They need no third if `is_at_most` holds between each of
    /// them and each of two votes of the same or a later attempt, because one of those is correct.
    pub async fn fetch_votes<T: PartialEq, F>(
        &self,
        is_at_most: impl Fn(&T, &T) -> bool,
        request: impl Fn(HttpClient) -> F,
    ) -> Reply<Vec<T>>
    where
        F: Future<Output = Reply<T>>,
    {
        let start = Instant::now();
        let votes = self.collect_votes(&request, is_lone_vote_disputed).await?;
        let is_bounded = |limits: &[T]| votes.iter().all(|vote| limits.iter().all(|limit| is_at_most(vote, limit)));
        if !is_tied(&votes) || self.0.len() == 2 || is_bounded(&votes) {
            return Ok(votes);
        }
        while start.elapsed() < MAX_LAG {
            sleep(MIN_RETRY_DELAY + start.elapsed() / 4).await;
            let later_votes = self.collect_votes(&request, is_lone_vote_disputed).await?;
            if !is_tied(&later_votes) {
                return Ok(later_votes);
            } else if is_bounded(&later_votes) {
                return Ok(votes);
            }
        }
        self.collect_votes_with_tie_breaker(request).await
    }

    async fn collect_votes_with_tie_breaker<T: PartialEq, F>(&self, request: impl Fn(HttpClient) -> F) -> Reply<Vec<T>>
    where
        F: Future<Output = Reply<T>>,
    {
        self.collect_votes(request, |replies| is_vote_disputed(replies.iter().flatten().count(), replies)).await
    }

    async fn collect_votes<T: PartialEq, F>(
        &self,
        request: impl Fn(HttpClient) -> F,
        is_disputed: impl Fn(&[Reply<T>]) -> bool,
    ) -> Reply<Vec<T>>
    where
        F: Future<Output = Reply<T>>,
    {
        let count_missing = |replies: &[Reply<T>]| match Vec::from_iter(replies.iter().flatten())[..] {
            _ if self.is_refused_by_majority(replies) => 0,
            [] => 2,
            [_] => 1,
            [first, second] => usize::from(first != second),
            _ => 0,
        };
        let decide = |responses: Vec<T>, errors: Vec<ClientError>| {
            let refusal_count = errors.iter().filter(|error| is_refusal(error)).count();
            if responses.len() >= refusal_count.clamp(1, 2) {
                Attempt::Decided(Ok(responses))
            } else {
                self.select_error(errors)
            }
        };
        self.query_with_retries(request, count_missing, is_disputed, decide).await
    }

    /// Returns the unproved result that two endpoints agree on, or that of the only one that answers.
    pub async fn fetch_agreed_response<T: PartialEq, F>(&self, request: impl Fn(HttpClient) -> F) -> Reply<T>
    where
        F: Future<Output = Reply<T>>,
    {
        // Correct endpoints differ for a moment after each block, so two votes wait for a third only in the last attempt.
        let start = Instant::now();
        let attempt_query = || async {
            let mut result = self.collect_votes(&request, is_lone_vote_disputed).await;
            if start.elapsed() >= RETRY_TIMEOUT && result.as_deref().is_ok_and(is_tied) {
                result = self.collect_votes_with_tie_breaker(&request).await;
            }
            let mut votes = match result {
                Ok(votes) => votes,
                Err(error) => return Attempt::Decided(Err(error)),
            };
            match find_repeated(&votes).or((votes.len() == 1).then_some(0)) {
                Some(index) => Attempt::Decided(Ok(votes.swap_remove(index))),
                None => Attempt::Undecided(ClientError::Unavailable("no two endpoints give the same answer".into())),
            }
        };
        repeat_attempts(attempt_query).await
    }

    /// Returns the unproved result that two endpoints agree on, or that of the only one that does not fail. An endpoint
    /// whose result is `None` lags, and is asked again. After `MAX_LAG` it counts as failed.
    pub async fn find_agreed_response<T: PartialEq, F>(&self, request: impl Fn(HttpClient) -> F) -> Reply<T>
    where
        F: Future<Output = Reply<Option<T>>>,
    {
        let count_missing = |replies: &[Reply<Option<T>>]| {
            let votes = Vec::from_iter(replies.iter().flatten().flatten());
            if find_repeated(&votes).is_some() { 0 } else { 2 - votes.len().min(1) }
        };
        let start = Instant::now();
        let decide = |responses: Vec<Option<T>>, mut errors: Vec<ClientError>| {
            let response_count = responses.len();
            let is_lag_excluded = response_count == 1 || start.elapsed() >= MAX_LAG;
            let mut votes = Vec::from_iter(responses.into_iter().flatten());
            match find_repeated(&votes).or((is_lag_excluded && votes.len() == 1).then_some(0)) {
                Some(index) => Attempt::Decided(Ok(votes.swap_remove(index))),
                None if response_count == 0 => Attempt::Decided(Err(errors.swap_remove(0))),
                None => Attempt::Undecided(ClientError::Unavailable("no two endpoints give the same answer".into())),
            }
        };
        let is_disputed =
            |replies: &[Reply<Option<T>>]| is_vote_disputed(replies.iter().flatten().flatten().count(), replies);
        self.query_with_retries(request, count_missing, is_disputed, decide).await
    }

    /// Returns the first result of `request` that is not `None`, because a node can falsely deny knowing something.
    /// `None` may rest on one endpoint if the others fail, so it means "not yet".
    pub async fn find_response<T, F>(&self, request: impl Fn(HttpClient) -> F) -> Reply<Option<T>>
    where
        F: Future<Output = Reply<Option<T>>>,
    {
        self.search_endpoints(request, 1).await
    }

    /// Like [`Self::find_response`], but `None` needs two endpoints if there are two, so it may be shown as a denial.
    pub async fn find_response_or_deny<T, F>(&self, request: impl Fn(HttpClient) -> F) -> Reply<Option<T>>
    where
        F: Future<Output = Reply<Option<T>>>,
    {
        self.search_endpoints(request, self.0.len().min(2)).await
    }

    /// Sends `request` to every endpoint, and waits for all of them.
    pub async fn broadcast_request<T, F>(&self, request: impl Fn(HttpClient) -> F) -> Vec<Reply<T>>
    where
        F: Future<Output = Reply<T>>,
    {
        self.collect_replies(&request, |replies| self.0.len() - replies.len(), |_| false).await
    }

    async fn search_endpoints<T, F>(&self, request: impl Fn(HttpClient) -> F, min_denials: usize) -> Reply<Option<T>>
    where
        F: Future<Output = Reply<Option<T>>>,
    {
        let count_missing = |replies: &[Reply<Option<T>>]| match replies.iter().flatten().count() {
            _ if replies.iter().flatten().any(Option::is_some) || self.is_refused_by_majority(replies) => 0,
            0 => 1,
            denial_count => self.get_majority().saturating_sub(denial_count),
        };
        let decide = |responses: Vec<Option<T>>, mut errors: Vec<ClientError>| {
            let denial_count = responses.len();
            let refusal_count = errors.iter().filter(|error| matches!(error, ClientError::Refused { .. })).count();
            let response = responses.into_iter().flatten().next();
            if response.is_some() || denial_count >= refusal_count.clamp(min_denials, 2) {
                return Attempt::Decided(Ok(response));
            } else if errors.is_empty() {
                errors.push(ClientError::Unavailable("only one endpoint answers, and it knows nothing".into()));
            }
            self.select_error(errors)
        };
        self.query_with_retries(request, count_missing, |_| false, decide).await
    }

    /// Collects replies and passes their answers and errors to `decide`, repeatedly while that is undecided.
    async fn query_with_retries<T, U, F>(
        &self,
        request: impl Fn(HttpClient) -> F,
        count_missing: impl Fn(&[Reply<T>]) -> usize,
        is_disputed: impl Fn(&[Reply<T>]) -> bool,
        decide: impl Fn(Vec<T>, Vec<ClientError>) -> Attempt<U>,
    ) -> Reply<U>
    where
        F: Future<Output = Reply<T>>,
    {
        let attempt_query = || async {
            let (mut responses, mut errors) = (Vec::new(), Vec::new());
            for reply in self.collect_replies(&request, &count_missing, &is_disputed).await {
                reply.map_or_else(|error| errors.push(error), |response| responses.push(response));
            }
            decide(responses, errors)
        };
        repeat_attempts(attempt_query).await
    }

    fn is_refused_by_majority<T>(&self, replies: &[Reply<T>]) -> bool {
        count_refusals(replies) >= self.get_majority()
    }

    /// Selects the most credible of `errors`, which is not empty.
    fn select_error<T>(&self, mut errors: Vec<ClientError>) -> Attempt<T> {
        let count_equal_codes = |error: &ClientError| {
            errors.iter().filter(|other| error.get_code().is_some() && other.get_code() == error.get_code()).count()
        };
        let rank_error = |&(_, error): &(usize, &ClientError)| {
            let equal_count = errors.iter().filter(|other| describe_cause(other) == describe_cause(error)).count();
            (count_equal_codes(error), matches!(error, ClientError::Unavailable(_)), equal_count)
        };
        let (index, best) = errors.iter().enumerate().rev().max_by_key(rank_error).expect("there is an error");
        // An endpoint that is unavailable now may contradict a lone refusal later.
        let is_decided =
            count_equal_codes(best) >= 2 || !errors.iter().any(|error| matches!(error, ClientError::Unavailable(_)));
        match errors.swap_remove(index) {
            ClientError::Unavailable(cause) => {
                Attempt::Undecided(ClientError::Unavailable(format!("too few endpoints are available; {cause}")))
            }
            error if is_decided => Attempt::Decided(Err(error)),
            error => Attempt::Undecided(error),
        }
    }
}

/// Returns whether `replies`, with `vote_count` votes of which no two are equal, need a tie-breaker: there are several
/// votes, or one vote and one refusal.
fn is_vote_disputed<T>(vote_count: usize, replies: &[Reply<T>]) -> bool {
    vote_count >= 2 || (vote_count == 1 && count_refusals(replies) == 1)
}

fn is_lone_vote_disputed<T>(replies: &[Reply<T>]) -> bool {
    replies.iter().flatten().count() == 1 && is_vote_disputed(1, replies)
}

fn is_tied<T: PartialEq>(votes: &[T]) -> bool {
    matches!(votes, [first, second] if first != second)
}

fn count_refusals<T>(replies: &[Reply<T>]) -> usize {
    replies.iter().filter(|reply| reply.as_ref().is_err_and(is_refusal)).count()
}

/// Returns the index of a vote that another one equals.
fn find_repeated<T: PartialEq>(votes: &[T]) -> Option<usize> {
    (0..votes.len()).find(|&index| votes[..index].contains(&votes[index]))
}

/// Returns the text of `error` without the URL that `Endpoint` puts before the cause of its unavailability.
pub(super) fn describe_cause(error: &ClientError) -> String {
    match error {
        ClientError::Unavailable(text) => text.split_once(": ").map_or(text.as_str(), |(_, cause)| cause).to_owned(),
        _ => error.to_string(),
    }
}

/// Returns whether other correct nodes would repeat `error`. One node's pruning says nothing about the others.
fn is_refusal(error: &ClientError) -> bool {
    error.get_code().is_some() && !error.has_code(ErrorCode::PrunedHistory)
}

async fn repeat_attempts<T, F: Future<Output = Attempt<T>>>(attempt: impl Fn() -> F) -> Reply<T> {
    let start = Instant::now();
    loop {
        match attempt().await {
            Attempt::Decided(result) => return result,
            Attempt::Undecided(error) if start.elapsed() >= RETRY_TIMEOUT => return Err(error),
            Attempt::Undecided(_) => {}
        }
        sleep(MIN_RETRY_DELAY + start.elapsed() / 4).await;
    }
}
