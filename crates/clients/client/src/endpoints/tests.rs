//! Endpoint selection against mock endpoints. A hung one never answers, so a test that waits for it never ends.

use std::cell::RefCell;

use futures::future::join_all;
use interlane_rpc_types::ErrorCode;
use tokio::time::sleep;

use super::*;

/// What a mock endpoint does.
#[derive(Clone, Copy, Debug)]
enum Behavior {
    /// Answers with the value after the milliseconds.
    Respond(Option<u64>, u64),
    Refuse(ErrorCode),
    Dead,
    Hung,
}
use Behavior::*;

const CORRECT: Behavior = Respond(Some(7), 0);
const ABSENT: Behavior = Respond(None, 0);

fn create_endpoints(urls: &[String]) -> Endpoints {
    let vectors: serde_json::Value = serde_json::from_str(include_str!("../../tests/proof-vectors.json")).unwrap();
    let genesis = serde_json::from_value(vectors["genesis"].clone()).unwrap();
    Endpoints::new(urls, &Arc::new(Verifier::new(&genesis).unwrap()))
}

struct MockChain {
    endpoints: Endpoints,
    behaviors: Vec<Behavior>,
    asked_indexes: RefCell<Vec<usize>>,
}

impl MockChain {
    fn new(behaviors: &[Behavior]) -> Self {
        let urls = Vec::from_iter((0..behaviors.len()).map(|index| format!("http://endpoint-{index}.invalid")));
        Self { endpoints: create_endpoints(&urls), behaviors: behaviors.to_vec(), asked_indexes: RefCell::default() }
    }

    /// Acts as the endpoint of `rpc`, which it never uses to connect.
    async fn respond(&self, rpc: HttpClient) -> Reply<Option<u64>> {
        let description = format!("{rpc:?}");
        let index = (0..10).find(|index| description.contains(&format!("endpoint-{index}."))).unwrap();
        self.asked_indexes.borrow_mut().push(index);
        match self.behaviors[index] {
            Respond(value, 0) => Ok(value),
            Respond(value, latency_ms) => {
                sleep(Duration::from_millis(latency_ms)).await;
                Ok(value)
            }
            Refuse(code) => Err(ClientError::Refused { code: code as i32, message: String::new(), revert_data: None }),
            Dead => Err(ClientError::Unavailable("connection refused".into())),
            Hung => std::future::pending().await,
        }
    }

    /// Makes each kind of request, and returns the indexes of the endpoints that were asked.
    async fn send_requests(&self) -> Vec<usize> {
        self.endpoints.fetch_responses(1, |rpc| self.respond(rpc)).await.unwrap();
        self.endpoints.fetch_responses(2, |rpc| self.respond(rpc)).await.unwrap();
        self.endpoints.fetch_votes(PartialOrd::le, |rpc| self.respond(rpc)).await.unwrap();
        self.endpoints.find_response(|rpc| self.respond(rpc)).await.unwrap();
        self.asked_indexes.take()
    }
}

/// Returns `count` endpoints like `others`, with `faulty` at each index in turn.
fn list_placements(faulty: Behavior, others: Behavior, count: usize) -> impl Iterator<Item = MockChain> {
    (0..count).map(move |index| {
        let mut behaviors = vec![others; count];
        behaviors[index] = faulty;
        MockChain::new(&behaviors)
    })
}

#[tokio::test]
async fn a_hung_slow_or_dead_endpoint_is_not_asked_again() {
    for faulty in [Hung, Respond(None, 400), Dead] {
        for (index, chain) in list_placements(faulty, ABSENT, 4).enumerate() {
            chain.send_requests().await;
            assert!(!chain.send_requests().await.contains(&index), "{faulty:?} at {index}");
        }
    }
}

#[tokio::test]
async fn requests_end_although_the_only_other_endpoint_hangs() {
    for chain in list_placements(Hung, ABSENT, 2) {
        chain.send_requests().await;
        assert!(chain.endpoints.rank_endpoints()[1].get_latency() >= STRAGGLER_TIMEOUT * 2);
    }
}

#[tokio::test]
async fn endpoints_that_have_timed_out_are_asked_but_not_awaited() {
    let now_seconds = crate::client::get_unix_time().as_secs();
    let sample = serde_json::json!({ "latencyUs": 10_000_000, "timestampSeconds": now_seconds });
    for behaviors in [[CORRECT, Hung, Hung], [Respond(Some(8), 0), CORRECT, CORRECT]] {
        let chain = MockChain::new(&behaviors);
        for endpoint in &chain.endpoints.0[1..] {
            *endpoint.sample.lock() = serde_json::from_value(sample.clone()).unwrap();
        }
        assert_eq!(chain.endpoints.find_agreed_response(|rpc| chain.respond(rpc)).await.unwrap(), 7);
    }
}

#[tokio::test]
async fn one_fast_liar_decides_nothing() {
    let slow = Respond(Some(7), STRAGGLER_TIMEOUT.as_millis() as u64 * 2);
    let liars = [ABSENT, Respond(Some(8), 0), Refuse(ErrorCode::ExecutionReverted)].into_iter();
    let chains = liars.flat_map(|liar| list_placements(liar, slow, 4).chain(list_placements(liar, CORRECT, 3)));
    let check_chain = async |chain: MockChain| {
        assert_eq!(chain.endpoints.fetch_agreed_response(|rpc| chain.respond(rpc)).await.unwrap(), Some(7));
        assert_eq!(chain.endpoints.find_agreed_response(|rpc| chain.respond(rpc)).await.unwrap(), 7);
        assert!(chain.endpoints.find_response(|rpc| chain.respond(rpc)).await.unwrap().is_some());
    };
    join_all(chains.map(check_chain)).await;
}

#[tokio::test]
async fn slow_endpoints_are_awaited_once_an_equally_slow_one_has_answered() {
    let chain = MockChain::new(&[Respond(Some(8), 0), Respond(Some(7), 2500), Respond(Some(7), 2700)]);
    for _ in 0..2 {
        assert_eq!(chain.endpoints.fetch_agreed_response(|rpc| chain.respond(rpc)).await.unwrap(), Some(7));
    }
}

/// Returns a chain with a liar, `second` and `third`. The stored latency of `third` is that of a request that timed out.
fn create_recovered_chain(second: Behavior, third: Behavior) -> MockChain {
    let chain = MockChain::new(&[Respond(Some(8), 0), second, third]);
    let now_seconds = crate::client::get_unix_time().as_secs();
    let sample = serde_json::json!({ "latencyUs": 10_000_000, "timestampSeconds": now_seconds });
    *chain.endpoints.0[2].sample.lock() = serde_json::from_value(sample).unwrap();
    chain
}

#[tokio::test]
async fn two_different_votes_wait_for_a_slow_or_recovered_third() {
    let slow_chain = MockChain::new(&[Respond(Some(8), 0), Respond(Some(7), 1200), Respond(Some(7), 2600)]);
    for chain in [slow_chain, create_recovered_chain(CORRECT, Respond(Some(7), 150))] {
        let mut votes = chain.endpoints.fetch_votes(PartialOrd::le, |rpc| chain.respond(rpc)).await.unwrap();
        votes.sort_unstable();
        assert_eq!(votes, [Some(7), Some(7), Some(8)]);
    }
}

#[tokio::test]
async fn close_votes_do_not_wait_for_a_hung_endpoint() {
    let chain = create_recovered_chain(CORRECT, Hung);
    let is_at_most = |vote: &Option<u64>, limit: &Option<u64>| *vote <= limit.map(|limit| limit + 1);
    let votes = chain.endpoints.fetch_votes(is_at_most, |rpc| chain.respond(rpc));
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), votes).await.unwrap().unwrap(), [Some(8), Some(7)]);
}

#[tokio::test]
async fn rising_counters_do_not_wait_for_a_hung_endpoint() {
    let chain = create_recovered_chain(CORRECT, Hung);
    let fetch_request_count = async |rpc| chain.respond(rpc).await.map(|_| chain.asked_indexes.borrow().len());
    let votes = chain.endpoints.fetch_votes(PartialOrd::le, fetch_request_count);
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), votes).await.unwrap().unwrap(), [1, 2]);
}

#[tokio::test]
async fn a_recovered_endpoint_completes_an_agreement() {
    let chain = create_recovered_chain(CORRECT, Respond(Some(7), 1500));
    assert_eq!(chain.endpoints.fetch_agreed_response(|rpc| chain.respond(rpc)).await.unwrap(), Some(7));
    let chain = create_recovered_chain(CORRECT, Respond(Some(7), 1500));
    assert_eq!(chain.endpoints.find_agreed_response(|rpc| chain.respond(rpc)).await.unwrap(), 7);
}

#[tokio::test]
async fn a_vote_and_a_refusal_wait_for_a_recovered_third() {
    let chain = create_recovered_chain(Refuse(ErrorCode::ExecutionReverted), Respond(None, 150));
    let refuse_call = async |rpc| match chain.respond(rpc).await? {
        None => Err(ClientError::Refused {
            code: ErrorCode::ExecutionReverted as i32,
            message: String::new(),
            revert_data: None,
        }),
        Some(value) => Ok(value),
    };
    assert!(
        chain.endpoints.fetch_agreed_response(refuse_call).await.unwrap_err().has_code(ErrorCode::ExecutionReverted)
    );
}

#[tokio::test]
async fn a_momentary_difference_does_not_wait_for_a_hung_endpoint() {
    let chain = create_recovered_chain(CORRECT, Hung);
    let respond_equally_after_first_attempt = async |rpc| {
        let value = chain.respond(rpc).await?;
        Ok(if chain.asked_indexes.borrow().len() > 3 { Some(8) } else { value })
    };
    assert_eq!(chain.endpoints.fetch_agreed_response(respond_equally_after_first_attempt).await.unwrap(), Some(8));
}

#[tokio::test]
async fn one_answer_does_not_outweigh_the_others_refusals() {
    for chain in list_placements(CORRECT, Refuse(ErrorCode::ExecutionReverted), 4) {
        let error = chain.endpoints.fetch_votes(PartialOrd::le, |rpc| chain.respond(rpc)).await.unwrap_err();
        assert!(error.has_code(ErrorCode::ExecutionReverted));
    }
    for chain in list_placements(ABSENT, Refuse(ErrorCode::PrunedHistory), 4) {
        let error = chain.endpoints.find_response(|rpc| chain.respond(rpc)).await.unwrap_err();
        assert!(error.has_code(ErrorCode::PrunedHistory));
    }
}

#[tokio::test]
async fn a_denial_needs_two_endpoints_if_there_are_two() {
    for (behaviors, is_denied) in
        [(&[ABSENT][..], true), (&[ABSENT, Dead], false), (&[ABSENT, Dead, Hung, ABSENT], true)]
    {
        let chain = MockChain::new(behaviors);
        let result = chain.endpoints.find_response_or_deny(|rpc| chain.respond(rpc)).await;
        assert_eq!(result.ok(), is_denied.then_some(None), "{behaviors:?}");
    }
}

#[tokio::test]
async fn the_only_node_with_old_history_is_found() {
    for chain in list_placements(Respond(Some(7), 100), Refuse(ErrorCode::PrunedHistory), 4) {
        assert_eq!(chain.endpoints.find_response(|rpc| chain.respond(rpc)).await.unwrap(), Some(7));
    }
}

#[test]
fn a_repeated_url_counts_once() {
    let urls = ["https://host/1", "HTTPS://reader:password@HOST:443/1"].map(String::from);
    assert_eq!(create_endpoints(&urls).get_majority(), 1);
}
