//! Entries in an encoding that the active rules cannot decode.

use std::sync::Arc;

use interlane_network::Direction;
use interlane_primitives::{Delivery, QueueEntries, RulesSchedule, RulesVersion};
use interlane_wire::sequencer::SubmitDeliveries;
use parking_lot::Mutex;

use crate::harness::*;

#[test]
fn a_batcher_refuses_a_delivery_that_would_void_its_batch() {
    let select_version_2 = |config: &mut interlane_rollup::Config| {
        Arc::make_mut(&mut config.genesis).registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V2);
    };
    run_configured_cluster(select_version_2, async |mut cluster| {
        let (network, deliveries) = (cluster.connect_relayer(0), Arc::new(Mutex::new(Vec::new())));
        let withheld = deliveries.clone();
        network.intercept_requests(Direction::Outgoing, move |_, request: SubmitDeliveries| {
            withheld.lock().extend(request.0);
            Some(SubmitDeliveries(Vec::new()))
        });
        cluster.start_relayer(&network, Default::default());
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.simulation.wait_until(TIMEOUT, || !deliveries.lock().is_empty()).await;

        let genuine = deliveries.lock()[0].clone();
        let mut newer = Delivery::clone(&genuine);
        let QueueEntries::Messages(messages) = &mut newer.entries else { unreachable!() };
        messages[0].terms.as_mut().unwrap().fee_change_count = 1;
        let request = SubmitDeliveries(vec![Arc::new(newer), genuine]);
        let results = cluster.client.call(cluster.get_node_id(SEQUENCERS[0]), &request, TIMEOUT).await.unwrap();
        let refusal = results[0].as_ref().unwrap_err().to_string();
        assert!(refusal.contains("needs rules version 3") && results[1].is_ok(), "{results:?}");
    });
}
