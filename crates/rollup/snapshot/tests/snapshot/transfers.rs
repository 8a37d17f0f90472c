//! What correct nodes transfer and store.

use interlane_merkle::KeyPrefix;

use crate::harness::*;

#[test]
fn a_member_receives_only_the_changes_also_after_restarts_and_missed_snapshots() {
    run_cluster(async |mut cluster| {
        cluster.store_block(create_entries(0..20_000, 1), &[]);
        let (_, whole_bytes) = cluster.start_member(0).pull_snapshot(&cluster.export_target()).await;
        assert!((20_000 * ENTRY_BYTES..20_010 * ENTRY_BYTES).contains(&whole_bytes), "{whole_bytes}");
        for value in 2..40 {
            cluster.store_block(create_entries(0..500, value), &[]);
            if value % 3 == 0 {
                cluster.export_target();
                cluster.verifiers.iter().for_each(|(_, node)| node.store.retain_changes(Some(1), &[]).unwrap());
            } else if value % 10 == 0 {
                ["verifier-0", "verifier-1"].iter().for_each(|host| cluster.simulation.cut_power(host));
                cluster.verifiers = (0..2).map(|index| cluster.start_verifier(index)).collect();
            }
        }
        cluster.store_block([create_entries(500..700, 0), create_entries(20_000..20_300, 1)].concat(), &[]);
        let (target, member) = (cluster.export_target(), cluster.start_member(0));
        let (_, changed_bytes) = member.pull_snapshot(&target).await;
        assert!((800 * ENTRY_BYTES + 200 * 33..1_000 * ENTRY_BYTES).contains(&changed_bytes), "{changed_bytes}");
        assert!(member.store.count_bytes() < whole_bytes as u64 * 3 / 2, "{} bytes", member.store.count_bytes());
        cluster.stop_verifiers();
        cluster.load_snapshot(&target, &[member.id()]).await.unwrap();
    });
}

#[test]
fn members_compute_one_manifest_whatever_their_sources_and_earlier_snapshots() {
    run_cluster(async |cluster| {
        // These keys share 200 bits.
        let aim_key = |(key, value): (Hash, Hash)| (Hash::from_slice(&[&[0x55; 25], &key[25..]].concat()), value);
        let aimed_entries = |value| Vec::from_iter(create_entries(0..3_000, value).into_iter().map(aim_key));
        let early_member = cluster.start_member(0);
        let blocks = [
            create_entries(0..1, 1),
            create_entries(0..5_000, 1),
            aimed_entries(1),
            create_entries(100..5_000, 0),
            aimed_entries(0),
            create_entries(0..100, 0),
        ];
        for changes in blocks {
            cluster.store_block(changes, &[]);
            let mut target = cluster.export_target();
            let (id, _) = early_member.pull_snapshot(&target).await;
            for sources in [cluster.keys.genesis.registry.chains[1].verifiers[..1].to_vec(), vec![early_member.id()]] {
                cluster.simulation.wipe_disk("base-1");
                target.chains.get_mut(&CHAIN).unwrap().sources = sources;
                assert_eq!(cluster.start_member(1).pull_snapshot(&target).await.0, id);
            }

            let (loaded, _) = cluster.load_snapshot(&target, &[early_member.id()]).await.unwrap();
            let entries = Vec::from_iter(loaded.block.state.compute_trie().iter_from(Hash::ZERO).map(Result::unwrap));
            let commitment = loaded.block.state.compute_report().commitment;
            let manifests =
                fetch_manifests(&cluster.verifiers[0].0, &[early_member.id()], commitment, Duration::ZERO).await;
            for (prefix, _) in manifests[0].1.iter_chunks() {
                let count_entries = |depth| KeyPrefix::new(prefix.first_key(), depth).select_entries(&entries).len();
                assert!(count_entries(prefix.depth()) <= MAX_ENTRIES, "{prefix:?} is too large");
                assert!(
                    prefix.depth() == 0 || count_entries(prefix.depth() - 1) > MAX_ENTRIES,
                    "{prefix:?} is too small"
                );
            }
        }
    });
}

#[test]
fn code_and_queues_of_any_size_arrive_whole_and_a_waiting_queue_is_transferred_once() {
    run_cluster(async |cluster| {
        let codes = Vec::from_iter(
            (0..600u32).map(|index| Bytes::from(index.to_le_bytes().repeat(8 + 7_000 * usize::from(index == 0)))),
        );
        cluster.store_codes(&codes);
        let contracts = (0..1_200).map(|index| create_code_entry(index, &codes[index as usize % codes.len()]));
        cluster.store_block(contracts.collect(), &[create_messages(5_000, 0), create_messages(60, 100_000)].concat());
        let member = cluster.start_member(0);
        let (_, whole_bytes) = member.pull_snapshot(&cluster.export_target()).await;
        cluster.store_block(vec![create_code_entry(1_200, &codes[0])], &create_messages(30, 0));
        let target = cluster.export_target();
        let (_, changed_bytes) = member.pull_snapshot(&target).await;
        // The last chunk of each of the two queues has grown.
        assert!(whole_bytes > 60 * 100_000 && changed_bytes < 2 << 20, "{changed_bytes} of {whole_bytes} bytes");

        let source = &cluster.verifiers[0].1;
        for peer in [member.id(), cluster.verifiers[0].0.node_id()] {
            let (loaded, node) = cluster.load_snapshot(&target, &[peer]).await.unwrap();
            assert!(
                codes
                    .iter()
                    .all(|code| node.store.read_code(&alloy_primitives::keccak256(code)).as_ref() == Some(code))
            );
            let expected = source.history.export_queue(QUEUE, source.history.get_queue_indexes(QUEUE)).unwrap();
            assert!(loaded.queues.len() == 2 && loaded.queues.contains(&expected));
            let release_count = loaded.block.state.get_release_count();
            assert!(
                loaded.release_nodes == source.history.export_release_nodes(release_count, &loaded.queues).unwrap()
            );
        }
    });
}

#[test]
fn a_member_keeps_the_certified_snapshots_and_those_that_a_signal_can_still_certify() {
    run_cluster(async |cluster| {
        let (member, mut ids, mut targets) = (cluster.start_member(0), Vec::new(), Vec::new());
        for value in 1..=8 {
            cluster.store_block(create_entries(0..if value == 1 { 4_000 } else { 200 * u64::from(value) }, value), &[]);
            targets.push(cluster.export_target());
            ids.push(member.pull_snapshot(&targets[ids.len()]).await.0);
        }
        cluster.stop_verifiers();
        let list_held =
            || Vec::from_iter((0..ids.len()).filter(|&index| member.store.holds_snapshot(CHAIN, &ids[index])));
        let certified = [ids[0], ids[2]];
        member.store.retain_snapshots(CHAIN, &certified, 100, 50).await.unwrap();
        assert_eq!(list_held(), [0, 2, 3, 4, 5, 6, 7]);
        assert_eq!(member.store.list_snapshots(CHAIN), [ids[0], ids[2], ids[5], ids[6], ids[7]]);
        member.store.retain_snapshots(CHAIN, &certified, 150, 100).await.unwrap();
        assert_eq!(list_held().len(), 7);
        member.store.retain_snapshots(CHAIN, &certified, 151, 101).await.unwrap();
        assert_eq!(list_held(), [0, 2, 5, 6, 7]);
        for index in list_held() {
            cluster.load_snapshot(&targets[index], &[member.id()]).await.unwrap();
        }

        // The snapshots that were read stay for their readers, but only two of them.
        member.store.retain_snapshots(CHAIN, &ids[7..], 200, 150).await.unwrap();
        assert_eq!(list_held(), [0, 2, 7]);
        cluster.simulation.sleep(Duration::from_secs(31)).await;
        member.store.retain_snapshots(CHAIN, &ids[7..], 200, 150).await.unwrap();
        assert_eq!(list_held(), [7]);
        assert!(
            member.store.count_bytes() as usize <= 4_000 * ENTRY_BYTES * 3 / 2,
            "{} bytes",
            member.store.count_bytes()
        );
        cluster.load_snapshot(&targets[7], &[cluster.start_member(0).id()]).await.unwrap();
    });
}

#[test]
fn a_download_uses_all_sources_and_continues_when_some_stop() {
    run_cluster(async |cluster| {
        cluster.store_block(create_entries(0..20_000, 1), &[]);
        let (target, members) = (cluster.export_target(), [0, 1].map(|index| cluster.start_member(index)));
        let mut request_counts = Vec::new();
        for (member, max_count) in members.iter().zip([10, 30]) {
            member.pull_snapshot(&target).await;
            request_counts.push((Arc::new(AtomicUsize::new(0)), max_count));
        }
        for (member, (counter, max_count)) in members.iter().zip(request_counts.clone()) {
            let respond = move |_, part| (counter.fetch_add(1, Relaxed) < max_count).then_some(part);
            member.network.intercept_responses::<GetSnapshotPart>(Direction::Outgoing, respond);
        }
        let started_at = cluster.simulation.runtime().now();
        cluster
            .load_snapshot(&target, &[members[0].id(), members[1].id(), cluster.verifiers[0].0.node_id()])
            .await
            .unwrap();
        assert!(
            request_counts
                .iter()
                .all(|(counter, max_count)| (max_count + 1..max_count + 13).contains(&counter.load(Relaxed))),
            "{request_counts:?}"
        );
        // No request has waited for its timeout.
        assert!(cluster.simulation.runtime().now() - started_at < Duration::from_secs(5));
    });
}
