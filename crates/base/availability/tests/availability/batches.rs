//! Certification, retrieval and repair of batches.

use std::time::Duration;

use interlane_availability::{FetchError, certify_batches, fetch_batches};
use interlane_network::Direction;
use interlane_primitives::limits::MAX_BATCH_BYTES;
use interlane_primitives::{Batch, Hash, Hashable, SignatureVerifier};
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::storage::{GetBatches, UploadBatches};

use crate::harness::{Group, TIMEOUT, create_batch};

#[test]
fn a_member_signs_no_upload_before_it_knows_the_head() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        // As on a new network, this expiry is valid at height 0.
        let mut early_upload = group.create_upload(&create_batch(0));
        early_upload.manifest.expiry_height = 1;
        (0..4).for_each(|index| simulation.kill_process(&format!("base-{index}")));
        group.start_member(0).await;
        simulation.sleep(Duration::from_secs(1)).await;
        let error = group.sequencer.call(group.members[0], &early_upload, TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("has not reached the head"), "{error}");
    });
}

#[test]
fn certified_batches_survive_a_power_loss_of_every_signer() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let mut certified = Vec::new();
        for seed in 0..4 {
            // The pause lets earlier segments move to the stored index, while the last stays in memory.
            simulation.sleep(Duration::from_millis(600)).await;
            let upload = group.create_upload(&create_batch(seed));
            certified.push(certify_batches(&group.sequencer, &group.members, &upload).await.unwrap());
        }
        (0..4).for_each(|index| simulation.cut_power(&format!("base-{index}")));
        for index in 0..4 {
            group.start_member(index).await;
        }
        simulation.sleep(Duration::from_millis(100)).await;
        for (seed, certificate) in (0..).zip(certified) {
            assert_eq!(certificate.signatures.len(), 3);
            for signature in certificate.signatures {
                let index = group.members.iter().position(|&member| member == signature.signer).unwrap();
                assert!(group.has_batch(index, &create_batch(seed)).await, "member {index} lost batch {seed}");
            }
        }
    });
}

#[test]
fn refuses_invalid_uploads_with_their_cause() {
    Simulation::run(2, |simulation| async move {
        let group = Group::start(simulation, None).await;
        let valid = group.create_upload(&create_batch(0));
        let alter_upload = |alter: fn(&mut UploadBatches)| {
            let mut upload = valid.clone();
            alter(&mut upload);
            upload
        };
        for (upload, expected) in [
            (alter_upload(|upload| upload.batches[0] = create_batch(1)), "wrong digest or size"),
            (alter_upload(|upload| upload.manifest.batches[0].usage.bytes = 1), "wrong digest or size"),
            (alter_upload(|upload| upload.batches.clear()), "wrong batch count"),
            (alter_upload(|upload| upload.manifest.storage_group = 9), "not in storage group 9"),
            (alter_upload(|upload| upload.manifest.expiry_height = u64::MAX), "expiry_height"),
            (alter_upload(|upload| upload.manifest.batches[0].chain = TestNetwork::LEDGER), "does not store chain"),
            (group.create_upload(&Batch(vec![0; MAX_BATCH_BYTES + 1].into())), "batch size"),
        ] {
            let error = group.sequencer.call(group.members[0], &upload, TIMEOUT).await.unwrap_err().to_string();
            assert!(error.contains(expected), "expected {expected:?}, actual {error:?}");
        }
        let error = group.connect_as(&group.keys.operator).call(group.members[0], &valid, TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("is not a sequencer"), "{error}");
        assert!(!group.has_batch(0, &create_batch(0)).await);
    });
}

#[test]
fn a_full_disk_signs_nothing_and_recovers() {
    Simulation::run(3, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let upload = group.create_upload(&create_batch(0));
        simulation.set_disk_full("base-0", true);
        let error = group.sequencer.call(group.members[0], &upload, TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("disk error"), "{error}");
        simulation.kill_process("base-1");
        assert_eq!(certify_batches(&group.sequencer, &group.members, &upload).await.unwrap_err().quorum, 3);
        simulation.set_disk_full("base-0", false);
        certify_batches(&group.sequencer, &group.members, &upload).await.unwrap();
        assert!(group.has_batch(0, &create_batch(0)).await);
    });
}

#[test]
fn the_client_ignores_lying_and_silent_members() {
    Simulation::run(4, |simulation| async move {
        let group = Group::start(simulation, None).await;
        let (network, members) = (&group.sequencer, &group.members);
        let (lying, silent) = (members[0], members[1]);
        network.intercept_responses::<UploadBatches>(Direction::Incoming, move |member, mut signature| {
            signature.bytes[0] ^= u8::from(member == lying);
            Some(signature)
        });
        network.intercept_responses::<GetBatches>(Direction::Incoming, move |member, batches| {
            let batches = if member == lying { vec![Some(create_batch(99)); batches.len()] } else { batches };
            (member != silent).then_some(batches)
        });
        // Together they exceed one response.
        let batches: Vec<_> = (0..6).map(|seed| Batch(vec![seed; MAX_BATCH_BYTES].into())).collect();
        for batch in &batches {
            let certificate = certify_batches(network, members, &group.create_upload(batch)).await.unwrap();
            let hash = certificate.manifest.compute_hash();
            network.network_id().verify_quorum(hash, &certificate.signatures, members, 3).unwrap();
        }
        let digests: Vec<_> = batches.iter().map(Batch::compute_hash).collect();
        for _ in 0..6 {
            assert!(fetch_batches(network, members, &digests).await.unwrap() == batches);
        }
        assert_eq!(fetch_batches(network, members, &[Hash::ZERO]).await, Err(FetchError::Batch(Hash::ZERO)));
    });
}

#[test]
fn a_member_fetches_the_batches_that_it_missed_or_lost() {
    Simulation::run(5, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        group.order_batch(&create_batch(0)).await;
        simulation.wipe_disk("base-3");
        group.order_batch(&create_batch(1)).await;
        simulation.sleep(Duration::from_secs(2)).await;
        group.restart_member(3).await;
        assert!(group.has_batch(3, &create_batch(0)).await);
        assert!(group.has_batch(3, &create_batch(1)).await);
    });
}

#[test]
fn a_sequencer_stores_a_bounded_amount_that_is_never_ordered() {
    Simulation::run(6, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let create_large_batch = |seed| Batch(vec![seed; MAX_BATCH_BYTES].into());
        let mut stored_count = 0;
        let error = loop {
            let upload = group.create_upload(&create_large_batch(stored_count));
            match group.sequencer.call(group.members[1], &upload, TIMEOUT).await {
                Ok(_) => stored_count += 1,
                Err(error) => break error,
            }
        };
        assert!(error.to_string().contains("that were not ordered"), "{error}");
        assert!((128..140).contains(&stored_count), "{stored_count} batches were stored");
        let mut upload = group.create_upload(&create_batch(2));
        upload.manifest.batches[0].chain.0 += 1;
        group.sequencer.call(group.members[1], &upload, TIMEOUT).await.expect("another chain has its own allowance");
        let (other, upload) = (group.connect_as(&group.keys.sequencers[1]), group.create_upload(&create_batch(1)));
        other.call(group.members[1], &upload, TIMEOUT).await.unwrap();

        simulation.sleep(Duration::from_secs(2)).await;
        let error = other.call(group.members[2], &upload, TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("below the head"), "{error}");
    });
}

#[test]
fn ordered_batches_and_repeated_uploads_use_no_quota() {
    Simulation::run(7, |simulation| async move {
        let group = Group::start(simulation, None).await;
        let batch = Batch(vec![0; MAX_BATCH_BYTES].into());
        let upload = group.create_upload(&batch);
        for _ in 0..140 {
            group.sequencer.call(group.members[0], &upload, TIMEOUT).await.unwrap();
        }
        for _ in 0..160 {
            group.order_batch(&batch).await;
        }
    });
}

#[test]
fn one_peers_backlog_of_reads_does_not_delay_another() {
    Simulation::run(9, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let (member, request) = (group.members[0], GetBatches(vec![Hash::ZERO]));
        simulation.set_job_delay("base-0", Duration::from_millis(10));
        let flooder = group.connect_as(&interlane_primitives::NodeKey::from_secret([77; 32]));
        let _flood = Vec::from_iter((0..2_000).map(|_| flooder.call(member, &request, TIMEOUT)));
        simulation.sleep(Duration::from_millis(50)).await;
        group.sequencer.call(member, &request, Duration::from_millis(200)).await.unwrap();
    });
}
