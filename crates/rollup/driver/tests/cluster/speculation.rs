//! Rollback after false previews and reorgs, and the halt after a divergence.

use interlane_network::Direction;
use interlane_primitives::{Attestation, Fault, Hash, Hashable, SlotInput};
use interlane_rollup::NotReady;
use interlane_wire::base::PostAttestation;
use interlane_wire::sequencer::{SequencerUpdate, SubscribeSequencer};

use crate::harness::*;

/// Shows a verifier altered previews, while its attestations are needed for the threshold.
fn check_false_previews(alter_slot: fn(&mut SlotInput), is_executed: bool) {
    run_cluster(async |mut cluster| {
        cluster.simulation.kill_process(VERIFIERS[2]);
        cluster.networks[VERIFIERS[0]].intercept_responses::<SubscribeSequencer>(
            Direction::Incoming,
            move |_, mut update| {
                if let SequencerUpdate::Slot(slots) = &mut update {
                    slots.iter_mut().for_each(|(_, slot)| alter_slot(slot));
                }
                Some(update)
            },
        );
        let chain = cluster.get_chain(VERIFIERS[0], SOURCE);
        let mut pending_blocks = Vec::new();
        for _ in 0..20 {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
            pending_blocks.extend(chain.list_pending_blocks());
        }
        cluster.wait_for_balance(&ROLLUP_HOSTS[..3], SOURCE, 20).await;
        let get_final_hash = |number| chain.get_history().unwrap().get_block(number).unwrap().map(|block| block.hash);
        assert_eq!(
            pending_blocks.iter().any(|block| get_final_hash(block.header.number) != Some(block.hash)),
            is_executed
        );
        let expected = cluster.get_chain(VERIFIERS[1], SOURCE).get_finalized_state().unwrap().compute_report();
        assert_eq!(chain.get_finalized_state().unwrap().compute_report(), expected);
    });
}

#[test]
fn f23_state_of_a_losing_slot_does_not_survive() {
    check_false_previews(|slot| slot.timestamp_ms += 1, true);
    check_false_previews(|slot| slot.batches[0].usage.gas = 0, true);
}

#[test]
fn preview_with_invented_data_does_not_block_the_chain() {
    check_false_previews(|slot| slot.batches[0].digest = Hash::ZERO, false);
    check_false_previews(|slot| slot.anchor.hash = Hash::ZERO, false);
    check_false_previews(|slot| slot.anchor.height = u64::MAX, false);
}

#[test]
fn reorg_rolls_back_the_pending_state_and_loses_no_transaction() {
    run_cluster(async |mut cluster| {
        // A preview of the dropped slot would keep its block pending.
        cluster.networks[OPERATOR].intercept_responses::<SubscribeSequencer>(Direction::Incoming, |_, _| None);
        cluster.sleep_ms(500).await;
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.simulation.wait_until(TIMEOUT, || cluster.get_pending_balance(OPERATOR) == 1).await;
        cluster.request_fault(Fault::Reorg { depth: 3 });
        cluster.simulation.wait_until(TIMEOUT, || cluster.get_pending_balance(OPERATOR) == 0).await;
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 2).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 3).await;
    });
}

#[test]
fn divergence_from_a_finalized_commitment_halts_only_that_chain() {
    run_cluster(async |mut cluster| {
        for (host, key) in VERIFIERS.iter().zip(cluster.keys.verifiers.clone()) {
            let network_id = cluster.keys.id();
            cluster.networks[host].intercept_requests(
                Direction::Outgoing,
                move |_, PostAttestation { mut reports, .. }| {
                    for report in reports.iter_mut().filter(|report| report.commitment.chain == SOURCE) {
                        report.commitment.state_root = Hash::ZERO;
                    }
                    let commitment_hashes = reports.iter().map(|report| report.commitment.compute_hash()).collect();
                    Some(PostAttestation {
                        attestation: key.sign(network_id, Attestation { commitment_hashes }).into(),
                        reports,
                    })
                },
            );
        }
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        let chain = cluster.get_chain(OPERATOR, SOURCE);
        cluster.simulation.wait_until(TIMEOUT, || matches!(chain.check_ready(), Err(NotReady::Halted { .. }))).await;
        assert_eq!(chain.get_history().unwrap().get_latest_number(), 0);
        cluster.send_payments(OPERATOR, DESTINATION, DESTINATION, 1).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 1).await;
    });
}
