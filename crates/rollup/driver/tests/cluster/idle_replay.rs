//! The replay of a chain whose blocks are far apart on the base layer.

use interlane_network::Direction;
use interlane_wire::base::GetHeaders;

use crate::harness::*;

#[test]
fn a_replay_does_not_load_the_headers_of_an_idle_period() {
    run_cluster(async |mut cluster| {
        for idle_ms in [15_000, 15_000, 0] {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
            cluster.sleep_ms(idle_ms).await;
        }
        cluster.sleep_ms(1_000).await;
        cluster.simulation.wipe_disk(OPERATOR);
        cluster.start_host(OPERATOR).await;
        let parameters = cluster.config.genesis.parameters;
        cluster.networks[OPERATOR].intercept_requests::<GetHeaders>(Direction::Outgoing, move |_, request| {
            assert!(u64::from(request.count) <= parameters.proof_window + parameters.max_anchor_lag, "{request:?}");
            Some(request)
        });
        cluster.assert_first_balance(OPERATOR, 3).await;
        let chain = cluster.get_chain(OPERATOR, SOURCE);
        cluster.simulation.wait_until(TIMEOUT, || chain.get_history().unwrap().is_complete()).await;
    });
}
