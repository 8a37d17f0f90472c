//! Audits that resume, and that read an archive.

use std::pin::pin;
use std::time::Duration;

use interlane_audit::{AuditConfig, AuditError};

use super::cluster::{Cluster, TIMEOUT, run_cluster};
use super::store::{StoreFault, get_segment_path};

const AUDITOR: &str = "auditor";

fn create_config(cluster: &Cluster) -> AuditConfig {
    let archives = vec![cluster.store.to_location()];
    AuditConfig { archives, state_memory_bytes: Some(1 << 20), ..AuditConfig::default() }
}

#[test]
fn an_audit_that_loses_power_resumes_to_the_report_of_an_uninterrupted_one() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            cluster.start_archiver().await;
            cluster.run_payments(20).await;
            let (last_height, mut open_count) = (cluster.wait_for_export().await, 0);
            let mut stored_height = 0;
            // Each stop falls between other steps of the payments, and some follow an unfinished checkpoint.
            for (index, height) in (37..last_height).step_by(37).chain([last_height]).enumerate() {
                let auditor = cluster.open_auditor(AUDITOR, create_config(&cluster)).await.unwrap();
                assert!(auditor.replayer().height() >= stored_height);
                open_count += auditor.replayer().checker().count_messages().open;
                cluster.simulation.sleep(Duration::from_secs(index as u64 % 2 * 3)).await;
                let mut auditor = auditor.advance_to(height, drop).await.unwrap();
                if index % 2 == 0 || height == last_height {
                    auditor.store_progress().await.unwrap();
                    stored_height = height;
                }
                cluster.simulation.cut_power(AUDITOR);
            }
            assert!(open_count > 0, "no checkpoint held an open message");
            let auditor = cluster.open_auditor(AUDITOR, create_config(&cluster)).await.unwrap();
            let expected = cluster.audit_archive(&cluster.store, last_height).await.unwrap();
            assert_eq!(auditor.replayer().compute_report().unwrap(), expected);
            assert_eq!(expected.messages.executed, cluster.payment_count);

            cluster.keys.genesis.timestamp_ms += 1;
            let result = cluster.open_auditor(AUDITOR, create_config(&cluster)).await;
            assert!(matches!(result, Err(AuditError::WrongNetwork { .. })));
        },
    );
}

#[test]
fn an_audit_takes_from_the_network_what_the_archive_lacks() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            cluster.settings.archive.scan_interval_ms = u32::MAX.into();
            cluster.start_archiver().await;
            cluster.run_payments(15).await;
            cluster.store.write_object(&get_segment_path(129), vec![1; 100]).await;
            for (host, fault) in [("first", None), ("second", Some(StoreFault::Outage))] {
                *cluster.store.fault.lock() = fault;
                let auditor = cluster.open_auditor(host, create_config(&cluster)).await.unwrap();
                let auditor = auditor.advance_to(cluster.get_finalized_height(), drop).await.unwrap();
                assert_eq!(auditor.replayer().compute_report().unwrap().messages.executed, cluster.payment_count);
            }
        },
    );
}

#[test]
fn a_new_audit_that_retries_waits_until_its_archive_or_a_validator_responds() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            cluster.start_archiver().await;
            cluster.run_payments(2).await;
            let (last_height, simulation) = (cluster.wait_for_export().await, &cluster.simulation);
            for (host, archives) in [("first", vec![cluster.store.to_location()]), ("second", Vec::new())] {
                *cluster.store.fault.lock() = Some(StoreFault::Outage);
                simulation.set_isolated(host, true);
                let config = AuditConfig { archives, ..create_config(&cluster) };
                let result = cluster.open_auditor(host, config.clone()).await;
                assert!(matches!(result, Err(AuditError::Archive(_) | AuditError::Source(_))));

                let mut opening = pin!(cluster.open_auditor(host, AuditConfig { retries_forever: true, ..config }));
                assert!(simulation.runtime().timeout(Duration::from_secs(60), &mut opening).await.is_err());
                *cluster.store.fault.lock() = None;
                simulation.set_isolated(host, host == "first");
                let auditor = simulation.runtime().timeout(TIMEOUT, opening).await.unwrap().unwrap();
                let auditor = auditor.advance_to(last_height, drop).await.unwrap();
                assert_eq!(auditor.replayer().compute_report().unwrap().messages.executed, cluster.payment_count);
            }
        },
    );
}

#[test]
fn an_audit_keeps_no_files_of_changes_for_snapshots() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            cluster.start_archiver().await;
            cluster.run_payments(20).await;
            let last_height = cluster.wait_for_export().await;
            // Without memory, the state store writes such a file after every few checkpoints.
            let config = AuditConfig { state_memory_bytes: Some(0), ..create_config(&cluster) };
            let mut auditor = cluster.open_auditor(AUDITOR, config).await.unwrap();
            for height in (1..=last_height).step_by(4) {
                auditor = auditor.advance_to(height, drop).await.unwrap();
                auditor.store_progress().await.unwrap();
            }
            cluster.simulation.kill_process(AUDITOR);
            let names =
                cluster.simulation.start_process(AUDITOR).open_directory("state").unwrap().list_files().unwrap();
            assert!(names.iter().any(|name| name.ends_with(".shard")), "{names:?}");
            assert!(!names.iter().any(|name| name.ends_with(".changes")), "{names:?}");
        },
    );
}
