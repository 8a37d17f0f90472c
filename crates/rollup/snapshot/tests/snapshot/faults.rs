//! Sources that lie, and disks that fail.

use futures::{StreamExt, TryStreamExt, stream};
use interlane_light_client::LightClient;
use interlane_snapshot::Manifest;

use crate::harness::*;

fn store_mixed_block(cluster: &Cluster, value: u8) {
    let code = Bytes::from(vec![value; 100]);
    cluster.store_codes(std::slice::from_ref(&code));
    let entry_count = if value == 1 { 1_500 } else { 100 };
    let changes = [create_entries(0..entry_count, value), vec![create_code_entry(value.into(), &code)]].concat();
    cluster.store_block(changes, &create_messages(10, 10));
}

/// Returns how a source can alter a part.
fn list_alterations() -> Vec<fn(Vec<u8>) -> Vec<u8>> {
    vec![
        |_| Vec::new(),
        |bytes| bytes[..bytes.len().saturating_sub(ENTRY_BYTES)].to_vec(),
        |bytes| [&bytes[..], &[0xff; 32], &[1, 1]].concat(),
        |bytes| [&bytes[..], &bytes].concat(),
        |bytes| bytes.iter().enumerate().map(|(index, byte)| byte ^ u8::from(index == bytes.len() / 2)).collect(),
        |bytes| bytes.iter().enumerate().map(|(index, byte)| byte ^ u8::from(index + 1 == bytes.len())).collect(),
    ]
}

#[test]
fn a_lying_verifier_gets_nothing_stored_and_cannot_block_the_true_snapshot() {
    for alter in list_alterations() {
        run_cluster(async |cluster| {
            let (member, reference) = (cluster.start_member(0), cluster.start_member(2));
            let liar = &cluster.verifiers[0].0;
            liar.intercept_responses::<GetSnapshotPart>(Direction::Outgoing, move |_, part| {
                Some(alter(part.to_vec()).into())
            });
            for value in 1..=2 {
                store_mixed_block(&cluster, value);
                let mut target = cluster.export_target();
                let all_sources =
                    std::mem::replace(&mut target.chains.get_mut(&CHAIN).unwrap().sources, vec![liar.node_id()]);
                let stored_bytes = member.store.count_bytes();
                assert!(member.store.pull_snapshot(&target, CHAIN, None).await.is_err());
                assert_eq!(member.store.count_bytes(), stored_bytes);

                target.chains.get_mut(&CHAIN).unwrap().sources = vec![cluster.verifiers[1].0.node_id()];
                let (expected, _) = reference.pull_snapshot(&target).await;
                target.chains.get_mut(&CHAIN).unwrap().sources = all_sources;
                assert_eq!(member.pull_snapshot(&target).await.0, expected);
                assert_eq!(member.store.count_bytes(), reference.store.count_bytes());
                cluster.load_snapshot(&target, &[liar.node_id(), member.id()]).await.unwrap();
            }
        });
    }
}

#[test]
fn a_source_that_never_finishes_a_snapshot_leaves_at_most_one_incomplete_copy() {
    run_cluster(async |cluster| {
        let (source, member) = (cluster.start_member(1), cluster.start_member(0));
        source.network.intercept_requests::<GetSnapshotPart>(Direction::Incoming, |_, mut request| {
            if matches!(request.part, SnapshotPart::State { key, .. } if key[0] >= 0xe0) {
                request.block_number = 0;
            }
            Some(request)
        });
        for value in 1..=6 {
            cluster.store_block(create_entries(0..4_000, value), &[]);
            let mut target = cluster.export_target();
            source.pull_snapshot(&target).await;
            target.chains.get_mut(&CHAIN).unwrap().sources = vec![source.id()];
            assert!(member.store.pull_snapshot(&target, CHAIN, None).await.is_err());
            assert!((3_000..4_000).contains(&(member.store.count_bytes() as usize / ENTRY_BYTES)));
        }

        // What it has stored survives a power loss, and is not transferred again.
        cluster.simulation.cut_power("base-0");
        let mut target = cluster.export_target();
        target.chains.get_mut(&CHAIN).unwrap().sources = vec![cluster.start_member(1).id()];
        let (_, received_bytes) = cluster.start_member(0).pull_snapshot(&target).await;
        assert!(received_bytes < 1_000 * ENTRY_BYTES, "{received_bytes} bytes");
    });
}

#[test]
fn a_member_holds_a_snapshot_only_if_all_of_it_has_survived_a_crash_at_any_write() {
    run_cluster(async |cluster| {
        store_mixed_block(&cluster, 1);
        let first_target = cluster.export_target();
        let (first_id, _) = cluster.start_member(0).pull_snapshot(&first_target).await;
        let image = cluster.simulation.copy_disk("base-0");
        store_mixed_block(&cluster, 2);
        let target = cluster.export_target();
        for step_count in 0.. {
            cluster.simulation.restore_disk("base-0", &image);
            let member = cluster.start_member(0);
            cluster.simulation.set_write_limit("base-0", Some(step_count));
            let result = member.store.pull_snapshot(&target, CHAIN, None).await;
            cluster.simulation.cut_power("base-0");
            cluster.simulation.set_write_limit("base-0", None);
            let member = cluster.start_member(0);
            let held = member.store.list_snapshots(CHAIN);
            assert!(held[0] == first_id && (result.is_err() || held.len() == 2), "step {step_count}");
            for target in [&first_target, &target].into_iter().take(held.len()) {
                cluster.load_snapshot(target, &[member.id()]).await.unwrap();
            }
            member.pull_snapshot(&target).await;
            cluster.load_snapshot(&target, &[member.id()]).await.unwrap();
            if result.is_ok() {
                return assert!(step_count > 10);
            }
        }
    });
}

#[test]
fn members_repair_each_other_although_each_has_a_damaged_file() {
    for damage in [FileDamage::Delete, FileDamage::Truncate { offset: 10 }, FileDamage::FlipBit { bit_offset: 290 }] {
        for suffix in [".chunk", ".blob"] {
            run_cluster(async |cluster| {
                let (mut ids, mut targets, members) =
                    (Vec::new(), Vec::new(), [0, 1].map(|index| cluster.start_member(index)));
                for value in 1..=2 {
                    store_mixed_block(&cluster, value);
                    targets.push(cluster.export_target());
                    ids.push(members[0].pull_snapshot(&targets[ids.len()]).await.0);
                    members[1].pull_snapshot(&targets[ids.len() - 1]).await;
                }
                cluster.stop_verifiers();
                let members = [0, 1].map(|index| {
                    let host = format!("base-{index}");
                    cluster.simulation.kill_process(&host);
                    cluster.simulation.damage_file(&host, &cluster.list_files(&host, suffix)[index], &damage);
                    let member = cluster.start_member(index);
                    let (store, scan) = (
                        member.store.clone(),
                        interlane_runtime::Scan::new(member.network.runtime(), "test", Duration::from_secs(1)),
                    );
                    member.network.runtime().spawn(async move { store.scan_files(scan).await });
                    member
                });
                let lacks_snapshot = |member: &Member| member.store.list_snapshots(CHAIN) != ids;
                cluster.simulation.wait_until(Duration::from_secs(60), || members.iter().all(lacks_snapshot)).await;
                let light_client = LightClient::new(&cluster.keys.genesis).unwrap();
                for (member, peer) in [(&members[0], members[1].id()), (&members[1], members[0].id())] {
                    for &id in &ids {
                        member.store.copy_snapshot(&light_client, CHAIN, id, &[peer]).await.unwrap();
                    }
                    assert!(!lacks_snapshot(member));
                    for target in &targets {
                        cluster.load_snapshot(target, &[member.id()]).await.unwrap();
                    }
                }
            });
        }
    }
}

#[test]
fn an_import_refuses_a_stream_that_lacks_any_item() {
    run_cluster(async |cluster| {
        store_mixed_block(&cluster, 1);
        cluster.store_block(Vec::new(), &create_messages(3_300, 0));
        let (target, member) = (cluster.export_target(), cluster.start_member(0));
        member.pull_snapshot(&target).await;
        let ((network, node), commitment) = (cluster.start_verifier(2), target.chains[&CHAIN].record.record.commitment);
        let (_, manifest) = fetch_manifests(&network, &[member.id()], commitment, Duration::ZERO).await.remove(0);
        let items = download_snapshot(Arc::new(Sources::new(&network, &commitment, &[member.id()])), manifest.clone());
        let items: Vec<_> = items.map_ok(|item| codec::encode(&item)).try_collect().await.unwrap();
        // The first item has the receipts, which are empty here.
        for omitted_index in 1..=items.len() {
            let kept = (0..).zip(&items).filter(|(index, _)| *index != omitted_index);
            let kept = stream::iter(kept).map(|(_, item)| Ok(codec::decode(item).unwrap()));
            let result = Import::new(node.store.clone(), manifest.clone()).load_items(network.runtime(), kept, 1).await;
            assert_eq!(result.is_ok(), omitted_index == items.len(), "item {omitted_index}");
        }
    });
}

#[test]
fn a_verifier_that_answers_first_cannot_impose_tiny_chunks() {
    run_cluster(async |cluster| {
        cluster.store_block(create_entries(0..2_000, 1), &[]);
        let (target, [(liar, _), (_, late_node)]) = (cluster.export_target(), &cluster.verifiers[..]) else {
            unreachable!()
        };
        let mut entries = create_entries(0..2_000, 1);
        entries.sort();
        let chunks =
            interlane_state_store::split_into_shards(interlane_merkle::KeyPrefix::ROOT, &entries, 1).into_iter();
        let chunks = Vec::from_iter(chunks.map(|(prefix, entries)| StateChunk {
            depth: prefix.depth() as u8,
            hash: interlane_merkle::hash_subtrees([(entries, prefix.depth())])[0],
        }));
        liar.intercept_responses::<GetManifest>(Direction::Outgoing, move |_, response| {
            let manifest = Manifest { state_chunks: chunks.clone(), ..Manifest::decode(&response.manifest).unwrap() };
            Some(ManifestResponse { manifest: manifest.encode(), ..response })
        });
        late_node.exports.0.lock().clear();
        let (member, request_count) = (cluster.start_member(0), Arc::new(AtomicUsize::new(0)));
        let counter = request_count.clone();
        member.network.intercept_requests::<GetSnapshotPart>(Direction::Outgoing, move |_, request| {
            counter.fetch_add(1, Relaxed);
            Some(request)
        });
        let export_late = async {
            cluster.simulation.sleep(Duration::from_secs(2)).await;
            late_node.export_block();
        };
        futures::join!(member.pull_snapshot(&target), export_late);
        // The receipts and one chunk, each from at most three sources. The false manifest has over 2,000 chunks.
        assert!(request_count.load(Relaxed) <= 2 * 3, "{request_count:?} requests");
    });
}

#[test]
fn a_slow_pull_ends_after_a_minute_unless_a_correct_verifier_has_its_block() {
    for has_correct_verifier in [false, true] {
        run_cluster(async |cluster| {
            cluster.store_block(create_entries(0..2_000, 1), &create_messages(3_000, 1_000));
            let (target, member) = (cluster.export_target(), cluster.start_member(0));
            if !has_correct_verifier {
                cluster.verifiers[1].1.exports.0.lock().clear();
            }
            cluster.simulation.set_bandwidth("base-0", Some(400_000));
            let started_at = cluster.simulation.runtime().now();
            let result = member.store.pull_snapshot(&target, CHAIN, None).await;
            let duration = cluster.simulation.runtime().now() - started_at;
            match result {
                Ok(_) => assert!(has_correct_verifier && duration > Duration::from_secs(60), "{duration:?}"),
                Err(error) => {
                    assert!(
                        !has_correct_verifier && matches!(error, SnapshotError::UnverifiedSources { .. }),
                        "{error}"
                    )
                }
            }
        });
    }
}
